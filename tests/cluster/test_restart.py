"""What `understudy restart` gives a server before it ends it, and when it starts it."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.lab import UNDERSTUDY, wait_for
from harness.servers import redis
from operating import editing


def test_the_server_may_save_its_state_first(start_lab, data):
    lab = start_lab(redis(data, "--save", "3600 1"))
    assert lab.run("redis-cli", "-h", "server", "SET", "kept", "yes").stdout == "OK\n"
    lab.understudy("restart")
    assert lab.run("redis-cli", "-h", "server", "GET", "kept").stdout == "yes\n"


def test_a_restart_outlives_a_primary_that_dies_before_it_is_asked(start_lab, data):
    """From far away each question takes a while, so the crash falls between the first few."""
    lab = start_lab(redis(data))
    lab.shape("client", delay_ms=50)
    with ThreadPoolExecutor() as pool:
        restart = pool.submit(lab.run, UNDERSTUDY, "restart", "--config", lab.config)
        time.sleep(1)
        lab.crash()
        restart.result()
    wait_for(lambda: all(each["server"]["starts"] == 2 for each in lab.group()["replicas"]
                         if each["reachable"]), "one restart")


def test_a_restart_outlives_its_primary(start_lab, data):
    """Redis ignores SIGTERM while it cannot save, so the request waits out its time."""
    (data / "dump.rdb").mkdir()
    lab = start_lab(redis(data, "--save", "3600 1", "--dbfilename", "other.rdb",
                          "--enable-protected-configs", "yes"))

    def ask(*words):
        return lab.run("redis-cli", "-h", "server", *words).stdout.split()

    assert ask("CONFIG", "SET", "dbfilename", "dump.rdb") == ["OK"]
    with editing(lab) as config:
        config["group"][0]["command"] += ["--timeout", "777"]
        config["group"][0]["stop_timeout"] = "3s"
    output = lab.machine(lab.primary()).state_folder / "logs" / "output.log"
    with ThreadPoolExecutor() as pool:
        restart = pool.submit(lab.understudy, "restart", "--force")
        wait_for(lambda: "Errors trying to shut down" in output.read_text(), "a failed save")
        lab.crash()
        restart.result()
    assert ask("CONFIG", "GET", "timeout") == ["timeout", "777"]
