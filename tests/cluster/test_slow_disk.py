"""A backup whose disk is slow."""

import pytest
from harness.lab import BUILD
from harness.servers import redis
from test_log_room import store

PROMISED_PAUSE = 1.5


@pytest.mark.timed
def test_a_crash_beside_a_backup_whose_disk_is_far_behind_keeps_the_bound(start_lab, data):
    lab = start_lab(redis(data))
    laggard, other = lab.backups()
    lab.crash(laggard)
    lab.start(laggard, env=[f"LD_PRELOAD={BUILD / 'libslow_disk.so'}", "SLOW_LOG_MS=300"])
    lab.wait_ready()
    with lab.connect(6379, timeout=60) as client:
        store(client, 100)
        lab.crash(other)
        client.settimeout(PROMISED_PAUSE)
        client.sendall(b"PING\r\n")
        assert client.recv(7) == b"+PONG\r\n"
