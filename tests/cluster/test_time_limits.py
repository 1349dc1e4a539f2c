"""Stock programs that stop their own long computations."""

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


def test_redis_notices_that_a_script_runs_too_long(start_lab, data):
    lab = start_lab(redis(data, "--busy-reply-threshold", "100"))
    with lab.connect(6379, timeout=120) as script:
        script.sendall(b'EVAL "while true do end" 0\r\n')
        wait_for(lambda: "OK" in lab.run("redis-cli", "-h", "server", "script", "kill",
                                         timeout=120).stdout, "the script's end", timeout=120)
        assert b"killed" in script.recv(200)
