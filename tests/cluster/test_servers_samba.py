"""Debian's smbd, which forks for each client and shares its locks through mapped files."""

import os
import random
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness.samba import Client, prepare, smbclient, wait_until_serving
from ordeal import Load, run_ordeal

CLIENTS = 200
THREADS = 8

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="smbd changes user")


@pytest.fixture
def lab(start_lab):
    # Unlike pytest's own folders, this one can be opened to the share's user.
    with tempfile.TemporaryDirectory() as folder:
        lab = start_lab(**prepare(Path(folder)))
        wait_until_serving(lab)
        yield lab


def uploader(clients):
    def step():
        for client in clients:
            client.upload_more()

    return step


@pytest.mark.timed
def test_open_files_locks_and_uploads_survive(lab):
    clients = [Client(lab, number) for number in range(CLIENTS)]
    rival = Client(lab, CLIENTS)
    stream = random.Random(0).randbytes(3 << 20)
    parts = [stream[at:at + (1 << 20)] for at in range(0, len(stream), 1 << 20)]
    put = lab.spawn(*smbclient("put - stream"), stdin=subprocess.PIPE)

    def check():
        assert not any(rival.try_lock(client.number) for client in clients)
        put.stdin.write(parts.pop(0))

    check()
    with Load([uploader(clients[first::THREADS]) for first in range(THREADS)]) as load:
        run_ordeal(lab, load, check)

    put.stdin.close()
    assert put.wait(60) == 0
    assert lab.run(*smbclient("get stream -"), text=False).stdout[:len(stream)] == stream
    for client in clients:
        client.check_upload(0, len(client.sent))
        client.session.closeFile(client.tree, client.common)
        assert rival.try_lock(client.number)
