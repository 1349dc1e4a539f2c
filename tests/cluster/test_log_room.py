"""How much of its disk a replica's log takes."""

import subprocess

from harness.servers import redis

MIB = 1 << 20


def store(connection, mebibytes=1):
    for _ in range(mebibytes):
        connection.sendall(b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n%b\r\n" % (MIB, bytes(MIB)))
        assert connection.recv(5) == b"+OK\r\n"


def log_mebibytes(lab, name):
    folder = lab.machine(name).state_folder / "log"
    used = subprocess.run(["du", "-sm", folder], capture_output=True, text=True).stdout
    return int(used.split()[0])


def test_a_small_log_keeps_to_its_allowance(start_lab, data):
    lab = start_lab(redis(data), set=['log_size = "32MiB"'])
    lab.crash("backup")
    with lab.connect(6379, timeout=60) as client:
        for _ in range(100):
            store(client, 8)
            assert log_mebibytes(lab, lab.primary()) <= 48


def test_a_replica_that_waits_for_a_copy_keeps_a_bounded_log(start_lab, data):
    lab = start_lab(redis(data), set=['log_size = "16MiB"'])
    [empty] = lab.crash("backup")
    volume = lab.machine(empty).state_folder / "volume"
    for name in "files", "manifest":
        (volume / name).unlink()
    (volume / "files").mkdir()  # So no copy ends.
    lab.start(empty)
    with lab.connect(6379, timeout=60) as client:
        for _ in range(50):
            store(client, 8)
            assert log_mebibytes(lab, empty) <= 128
        (volume / "files").rmdir()
        lab.wait_ready()
        lab.understudy("switchover", "--to", empty)
        store(client)
