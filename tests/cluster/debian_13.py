"""The package that was built in Debian 13, and that release's Samba and NFS-Ganesha.

The stage `debian13` installs them in its root, and then runs this file, whose name keeps it out of
the other stages. Each lab starts on this machine's own release, and its nodes move into that root.
"""

import itertools
import os
import random
import subprocess
import tempfile
from pathlib import Path

import nfs_client
import pytest
from harness import samba
from harness.lab import ROOT, wait_for
from harness.rolling import roll
from harness.shares import SHARES, smbclient
from ordeal import Load

IN_DEBIAN_13 = ROOT / "tests/runner/in-debian-13"
DOWNLOAD = random.Random(0).randbytes(4 << 20)
NUMBERS = itertools.count()


class Smb:
    """A session that holds a lock and checks what it writes, and never reconnects."""

    version = "/usr/sbin/smbd --version", "Version 4.22"
    download = smbclient("get download -")

    def __init__(self, lab):
        self.client, self.rival = (samba.Client(lab, next(NUMBERS)) for _ in range(2))
        self.work = self.client.upload_more

    def check_lock(self):
        assert not self.rival.try_lock(self.client.number)


class Nfs:
    """Likewise."""

    version = "/usr/bin/ganesha.nfsd -v", "V6.5"
    download = ["nfs-cat", "nfs://server/share/download?version=4"]

    def __init__(self, lab):
        self.lab, self.path, self.sent = lab, f"/file{next(NUMBERS)}", 0
        self.client = self.session()
        self.file = self.client.open(self.path, os.O_RDWR | os.O_CREAT)
        self.client.lock(self.file)

    def session(self):
        return nfs_client.Client(self.lab, "/share", f"client{next(NUMBERS)}")

    def work(self):
        self.sent += self.client.write(self.file, self.sent, DOWNLOAD[self.sent:][:16])
        earlier = random.Random(self.sent).randrange(0, self.sent, 16)
        assert self.client.read(self.file, earlier, 16) == DOWNLOAD[earlier:earlier + 16]

    def check_lock(self):
        rival = self.session()
        file = rival.open(self.path)
        with pytest.raises(OSError, match="NFS4ERR_DENIED"):
            rival.lock(file)


def lead(lab, name):
    wait_for(lambda: lab.understudy("switchover", "--to", name, check=False).returncode == 0,
             f"{name} to lead", 180)


def wait_until_serving(lab, kind):
    wait_for(lambda: lab.run(*kind.download, check=False, text=False).stdout.startswith(DOWNLOAD),
             "the server", 120)


@pytest.mark.parametrize("share, kind", [("samba", Smb), ("ganesha", Nfs)])
def test_hosts_move_to_debian_13_and_its_server_survives_a_crash(start_lab, tmp_path, share, kind):
    packaged = tmp_path / "understudy"
    packaged.write_text(f'#!/bin/sh\nexec {IN_DEBIAN_13} /usr/bin/understudy "$@"\n')
    packaged.chmod(0o755)
    # Unlike pytest's own folders, this one can be opened to the share's user.
    with tempfile.TemporaryDirectory() as folder:
        server = SHARES[share](Path(folder))
        (server.data / "share/download").write_bytes(DOWNLOAD)
        if kind is Nfs:  # These clients reclaim nothing, so a restart would wait 90 s for them.
            settings = server.data / "ganesha.conf"
            settings.write_text(settings.read_text().replace("NFSV4 {", "NFSV4 { Graceless=true;"))
        lab = start_lab(server)
        wait_until_serving(lab, kind)

        session = kind(lab)
        with Load([session.work]) as load:
            for name in "c", "g1", "a", "b":
                roll(lab, packaged, name)
                if name != "g1":
                    lead(lab, name)
                lab.understudy("reload")  # So that it sees this host's files at once.
                load.progress()
                session.check_lock()
            wait_until_serving(lab, kind)

        lab.understudy("restart", "--timeout", 120, timeout=300)
        wait_until_serving(lab, kind)
        command, version = kind.version
        assert version in lab.understudy("exec", "--", *command.split(), input="").stdout

        session = kind(lab)
        reader = lab.spawn(IN_DEBIAN_13, *kind.download, stdout=subprocess.PIPE)
        begun = reader.stdout.read(1)
        with Load([session.work]) as load:
            load.progress()
            lab.wait_ready(180)
            lab.crash("primary")
            load.progress()
            session.check_lock()
        assert (begun + reader.stdout.read()).startswith(DOWNLOAD) and reader.wait() == 0


def test_the_gateway_can_read_a_key_that_is_made_or_copied_in():
    script = """cd "$(mktemp -d -p /etc/understudy)"; trap 'rm -r "$PWD"' EXIT
        understudy keygen made.key >/dev/null; cp made.key copied.key; stat -c '%G %a' *.key"""
    modes = subprocess.check_output([IN_DEBIAN_13, "sh", "-ec", script], text=True)
    assert modes.splitlines() == ["understudy 640"] * 2
