"""Redis with persistence, crashed while its forked child is writing."""

import itertools

import pytest
from harness.lab import wait_for
from harness.recovery import wait_for_checkpoints
from lines import Lines
from ordeal import Load, run_ordeal
from recovery_scale import SETTINGS

KEYS = 2000
IN_PROGRESS = {"BGSAVE": "rdb_bgsave_in_progress", "BGREWRITEAOF": "aof_rewrite_in_progress"}


def bulk(client, command):
    size = int(client.ask(command).removeprefix("$"))
    lines = []
    while sum(len(line) + 2 for line in lines) < size + 2:
        lines.append(client.read())
    return lines


def persistence(client):
    return dict(line.split(":") for line in bulk(client, "INFO persistence") if ":" in line)


def counter(lab, name):
    client, numbers = Lines(lab, 6379), itertools.count(1)

    def step():
        assert client.ask(f"INCR {name}") == f":{next(numbers)}"

    return step


@pytest.mark.timed
@pytest.mark.parametrize("save, settings", [
    pytest.param("BGSAVE", [], id="snapshots"),
    pytest.param("BGREWRITEAOF", ["--appendonly", "yes"], id="appendonly")])
def test_a_background_save_survives(start_lab, data, save, settings):
    lab = start_lab(["redis-server", "--protected-mode", "no", "--enable-debug-command", "yes",
                     "--dir", data, *settings], data=[data], set=SETTINGS)
    admin = Lines(lab, 6379)
    assert admin.ask(f"DEBUG POPULATE {KEYS} key 5000") == "+OK"
    transactions = [Lines(lab, 6379) for _ in range(50)]
    assert all(client.ask("MULTI") == "+OK" for client in transactions)

    # The child sleeps after each key, for long enough to span the whole ordeal.
    assert admin.ask("CONFIG SET rdb-key-save-delay 12000") == "+OK"
    assert admin.ask(save).startswith("+Background")

    def check():
        assert persistence(admin)[IN_PROGRESS[save]] == "1"
        assert all(client.ask("INCR queued") == "+QUEUED" for client in transactions)

    with Load([counter(lab, f"counter{number}") for number in range(8)]) as load:
        wait_for_checkpoints(lab)
        run_ordeal(lab, load, check)
    for number, client in enumerate(transactions):
        assert [client.ask("EXEC"), client.read(), client.read()] == [
            "*2", f":{2 * number + 1}", f":{2 * number + 2}"]

    wait_for(lambda: persistence(admin)[IN_PROGRESS[save]] == "0", "the save to end", timeout=180)
    state = persistence(admin)
    assert (state["rdb_last_bgsave_status"], state["aof_last_bgrewrite_status"]) == ("ok", "ok")
    reload = "DEBUG LOADAOF" if settings else "DEBUG RELOAD NOSAVE"
    assert admin.ask(reload) == "+OK"
    assert admin.ask("DBSIZE") == f":{KEYS + (9 if settings else 0)}"
