"""What `understudy restart` gives a server before it ends it, and when it starts it."""

import mmap
import os
from concurrent.futures import ThreadPoolExecutor

from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.servers import redis
from operating import editing


def test_the_server_may_save_its_state_first(start_lab, data):
    lab = start_lab(redis(data, "--save", "3600 1"))
    assert lab.run("redis-cli", "-h", "server", "SET", "kept", "yes").stdout == "OK\n"
    lab.understudy("restart")
    assert lab.run("redis-cli", "-h", "server", "GET", "kept").stdout == "yes\n"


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


def test_the_memory_limit_follows_the_machines_unless_it_is_set(start_lab, data):
    def memory():
        info = lab.run("redis-cli", "-h", "server", "INFO", "memory").stdout
        return int(info.partition("total_system_memory:")[2].split()[0])

    lab = start_lab(redis(data))
    half = os.sysconf("SC_PHYS_PAGES") // 2 * os.sysconf("SC_PAGESIZE")
    assert memory() == max(half, 4 << 30)
    with editing(lab) as config:
        config["group"][0]["memory_limit"] = "1GiB"
    lab.understudy("restart")
    assert memory() == 1 << 30


def test_the_default_memory_limit_leaves_out_what_is_untouched(start_lab):
    def reserve():
        """Maps most of the limit, and lets the primary notice. A refusal ends the server."""
        mapping = f"__import__('mmap').mmap(-1, {limit * 3 // 5}, flags={mmap.MAP_PRIVATE})"
        with lab.connect(7000) as client:
            if not evaluate(client, f"globals().setdefault('kept', []).append({mapping})"):
                return None
            return evaluate(client, "__import__('time').sleep(0.1) or len(kept)")

    limit = max(os.sysconf("SC_PHYS_PAGES") // 2 * os.sysconf("SC_PAGESIZE"), 4 << 30)
    lab = start_lab(EVALUATOR)
    assert [reserve(), reserve()] == ["1", "2"]
    lab.crash()
    assert [reserve(), reserve()] == ["3", "4"]
    with editing(lab) as config:
        config["group"][0]["memory_limit"] = f"{limit >> 20}MiB"
    lab.understudy("restart")
    assert [reserve(), reserve()] == ["1", None]
