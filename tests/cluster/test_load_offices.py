"""The generator's SMB and NFS clients: their checks can fail, and pass through crashes."""

import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from harness.lab import wait_for
from harness.load import Load
from harness.shares import SHARES

CORRUPTER = Path(__file__).with_name("corrupting_proxy.py")
SMALL = {"connections": 24, "requests": 400, "warm_up": 0, "patience": 120}

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="both servers need root")


@pytest.fixture(params=list(SHARES))
def share(request):
    # Samba's user cannot enter pytest's folders.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        yield SHARES[request.param](Path(folder))


def first_complaint(load):
    wait_for(lambda: load.rows[-1]["wrong_bytes"], "a wrong reply", timeout=120)
    return load.finish()["errors"][0]


def test_an_office_works_through_a_crash_a_rebuild_and_another_crash(share, start_lab):
    lab = start_lab(share)
    with Load(lab, share, sign=True, **SMALL) as load:
        [victim] = lab.crash()
        load.wait_until_flowing(timeout=120)
        lab.wipe(victim)
        lab.start(victim)
        lab.wait_ready(timeout=120)
        lab.crash()
        load.wait_until_flowing(timeout=120)
        load.finish().check(max_pause_ms=float("inf"))


def test_a_flipped_bit_is_found(share, start_lab):
    lab = start_lab(share, bare=True)
    proxy = lab.spawn(sys.executable, CORRUPTER, 9000, share.port, "to_client", on="a",
                      stdout=subprocess.PIPE)
    proxy.stdout.readline()
    with Load(lab, share, [f"{lab.address}:9000"], sign=True, download_mb=2, **SMALL) as load:
        proxy.send_signal(signal.SIGUSR1)
        assert ("signature" if share.protocol == "smb" else ": 1 of ") in first_complaint(load)


@pytest.mark.parametrize("share", ["samba"], indirect=True)
def test_a_stray_name_in_a_listing_is_found(share, start_lab):
    with Load(start_lab(share, bare=True), share, **SMALL) as load:
        (min(share.data.glob("share/*/team0")) / "stray").touch()
        assert "stray is listed" in first_complaint(load)
