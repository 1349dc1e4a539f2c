"""Debian's NFS-Ganesha, which reaches every file through a handle."""

import itertools
import os
import random

import pytest
from harness.lab import wait_for
from harness.recovery import wait_for_checkpoints
from nfs_client import Client
from ordeal import Load

BLOCK = 3000  # The library cannot encode a write of much more.
CONFIGURATION = """
NFS_CORE_PARAM {{ Protocols = 4; Enable_NLM = false; Enable_RQUOTA = false; }}
NFSV4 {{ Lease_Lifetime = 120; RecoveryRoot = {folder}/state; }}
EXPORT_DEFAULTS {{ Access_Type = RW; Squash = none; SecType = sys; }}
EXPORT {{ Export_Id = 1; Path = {folder}/share; Pseudo = /share; FSAL {{ Name = VFS; }} }}
EXPORT {{ Export_Id = 2; Path = {folder}/home; Pseudo = /home; FSAL {{ Name = VFS; }} }}
"""

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="handles need CAP_DAC_READ_SEARCH")


def cat(lab, path):
    return lab.run("nfs-cat", f"nfs://server/{path}?version=4", check=False).stdout


@pytest.fixture
def lab(start_lab, tmp_path):
    folders = [tmp_path / name for name in ("share", "home", "state")]
    for folder in folders:
        folder.mkdir()
        (folder / "name").write_text(folder.name)
    (tmp_path / "ganesha.conf").write_text(CONFIGURATION.format(folder=tmp_path))
    lab = start_lab(["/usr/bin/ganesha.nfsd", "-F", "-L", "STDOUT", "-p", "/run/ganesha.pid",
                     "-f", tmp_path / "ganesha.conf"], data=folders, set=['log_size="16MiB"'])
    wait_for(lambda: cat(lab, "share/name") == "share", "the export", timeout=60)
    return lab


def test_an_open_file_and_its_lock_survive(lab):
    assert cat(lab, "home/name") == "home"
    names = itertools.count()

    def client():
        return Client(lab, "/share", f"client{next(names)}")

    holder = client()
    holder.call("mkdir", "/folder")
    mine = holder.open("/folder/file", os.O_RDWR | os.O_CREAT)
    holder.lock(mine)
    client().call("rename", "/folder", "/moved")
    chance, sent = random.Random(0), []

    def write_more():
        block = chance.randbytes(BLOCK)
        assert holder.write(mine, len(sent) * BLOCK, block) == BLOCK
        sent.append(block)
        earlier = chance.randrange(len(sent))
        assert holder.read(mine, earlier * BLOCK, BLOCK) == sent[earlier]

    # A session that has been refused once stays refused, also by a bare server.
    def lock_as_another():
        rival = client()
        rival.lock(rival.open("/moved/file"))

    def check():
        load.progress()
        with pytest.raises(OSError, match="NFS4ERR_DENIED"):
            lock_as_another()

    with Load([write_more]) as load:
        check()
        wait_for_checkpoints(lab)  # So the lock and the open file are restored, not replayed.
        [crashed] = lab.wipe("primary")
        check()
        lab.start(crashed)
        lab.wait_ready(timeout=180)
        wait_for(lambda: lab.understudy("switchover", "--to", crashed, check=False).returncode == 0,
                 "the rebuilt replica to lead", 180)
        check()
        lab.crash("primary")
        check()

    reader = client()
    theirs = reader.open("/moved/file")
    for number, block in enumerate(sent):
        assert reader.read(theirs, number * BLOCK, BLOCK) == block
    holder.unlock(mine)
    lock_as_another()
