"""The times of a Samba share's files, after an outage."""

import os
import tempfile
import time
from pathlib import Path

import pytest
from harness.lab import wait_for
from harness.samba import Client, prepare, smbclient, wait_until_serving

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="smbd changes user")
SECOND = 10**9


@pytest.fixture
def folder():
    with tempfile.TemporaryDirectory() as name:  # Samba's user cannot enter pytest's folders.
        yield Path(name)


@pytest.fixture
def lab(start_lab, folder):
    lab = start_lab(**prepare(folder))
    wait_until_serving(lab)
    client = Client(lab, 0)
    lab.pause(*"abc")
    time.sleep(10)
    lab.resume()
    client.upload_more()
    lab.wait_ready()
    return lab


def stored_times(lab, folder, *names):
    told = lab.understudy("exec", "--", "stat", "-c", "%.9Y",
                          *(folder / "share" / str(name) for name in names))
    return [int(line.replace(".", "")) for line in told.stdout.split()]


def test_a_save_gets_the_true_time_and_a_copy_keeps_its_own(lab, folder):
    before = time.time_ns()
    lab.run(*smbclient(f"put {__file__} saved"))
    assert stored_times(lab, folder, "saved")[0] > before - SECOND

    seconds = range(int(time.time()) - 12, int(time.time()))
    lab.run("env", "TZ=UTC", *smbclient(";".join(
        f"put {__file__} {second};utimes {second} -1 -1 "
        + time.strftime("%Y:%m:%d-%H:%M:%S -1", time.gmtime(second)) for second in seconds)))
    assert stored_times(lab, folder, *seconds) == [second * SECOND for second in seconds]


def test_an_open_files_time_does_not_go_back(lab):
    client = Client(lab, 1)

    def told():
        return client.session.listPath("share", "upload1")[0].get_mtime_epoch()

    before = told()
    client.upload_more()

    def has_moved_on():  # Samba dates a write 2 s later.
        assert (now := told()) >= before
        return now > before

    wait_for(has_moved_on, "the write's time")
