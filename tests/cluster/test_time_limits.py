"""Stock programs that stop their own long computations."""

import contextlib
import struct

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.servers import redis

ENDLESS = """<?php set_time_limit(1); echo "started\\n"; while (true) is_readable("/"); """


def test_phps_time_limit_fires_across_a_crash(start_lab, data):
    (data / "endless.php").write_text(ENDLESS)
    lab = start_lab(EVALUATOR, data=[data])
    with lab.connect(7000, timeout=120) as connection:
        evaluate(connection, "(php := os.popen('php -n endless.php 2>&1'))")
        assert evaluate(connection, "php.readline().strip()") == "started"
        lab.crash()
        assert "Maximum execution time" in evaluate(connection, "repr(php.read())")


def ask_for_script(connection, path):
    """A FastCGI request, which names a file and has no input."""
    name, value = b"SCRIPT_FILENAME", bytes(path)
    parameter = struct.pack("!BI", len(name), len(value) | 1 << 31) + name + value
    for kind, body in (1, struct.pack("!H6x", 1)), (4, parameter), (4, b""), (5, b""):
        connection.sendall(struct.pack("!BBHH2x", 1, kind, 1, len(body)) + body)


def test_an_endless_script_costs_phps_other_workers_only_a_pause(start_lab, data):
    (data / "patient.php").write_text("""<?php echo "waiting"; flush();
        while (!file_exists("begun")) usleep(50000);
        echo "finished";""")
    (data / "endless.php").write_text('<?php touch("begun"); for ($i = 0;; $i++);')
    lab = start_lab(["/usr/bin/env", "PHP_FCGI_CHILDREN=2", "php-cgi", "-n", "-b", "0.0.0.0:9000"],
                    data=[data], set=['computation_limit = "2s"'])
    with lab.connect(9000, timeout=120) as patient:
        ask_for_script(patient, data / "patient.php")
        assert patient.recv(1)
        with lab.connect(9000, timeout=120) as runaway:
            ask_for_script(runaway, data / "endless.php")
            assert b"finished" in patient.makefile("rb").read()
            with contextlib.suppress(ConnectionResetError):  # If it left input unread.
                assert runaway.recv(1) == b""


def test_redis_notices_that_a_script_runs_too_long(start_lab, data):
    lab = start_lab(redis(data, "--busy-reply-threshold", "100"))
    with lab.connect(6379, timeout=120) as script:
        script.sendall(b'EVAL "while true do end" 0\r\n')
        wait_for(lambda: "OK" in lab.run("redis-cli", "-h", "server", "script", "kill",
                                         timeout=120).stdout, "the script's end", timeout=120)
        assert b"killed" in script.recv(200)


@pytest.mark.slow
def test_redis_serves_with_threads_that_poll_in_a_loop_that_counts(start_lab, data):
    lab = start_lab(redis(data, "--io-threads", "4", "--io-threads-do-reads", "yes"))
    for _ in range(2):
        lab.run("redis-benchmark", "-h", "server", "-t", "incr", "-n", 5000, "-c", 50, timeout=300)
        lab.wait_ready(120)
        lab.start(*lab.crash("primary"))
        lab.wait_ready(120)
    assert lab.run("redis-cli", "-h", "server", "get", "counter:__rand_int__").stdout == "10000\n"
    assert [each["divergences"] for each in lab.group()["replicas"]] == [0, 0, 0]
