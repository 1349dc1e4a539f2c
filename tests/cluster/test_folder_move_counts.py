"""Where `namespace move` meets quotas, their counts, and locks."""

import json
import os

import pytest
from evaluator import evaluate
from harness.lab import wait_for
from test_folder_moves import Office

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="the agent needs root")

MOVE = "move", "moving", "--to", "group2"
# Closing waits for the open save, so the link comes and goes after the move's own count.
LINK_JUST_BEFORE_CLOSING = """
import time
with open(f'{top}/moving/report', 'w'):
    client.sendall(b'saving\\n')
    while not os.path.exists(f'{top}/../state/namespace/leaving/moving'):
        time.sleep(0.05)
    os.link(f'{top}/twin/held', f'{top}/moving/link')
    os.remove(f'{top}/moving/link')
"""


def limit(office, folder, size, group="group1"):
    office.lab.understudy("quota set", "--group", group, "--folder", folder, "--size", size)


def counted_bytes(office, group):
    def once_counted():
        listed = json.loads(office.lab.understudy("quota list", "--group", group, "--json").stdout)
        return not listed["counting"] and listed["folders"]

    [folder] = wait_for(once_counted, "the count", 120)
    return folder["bytes"]


def test_a_moved_folders_quota_counts_files_with_two_names(start_lab, data):
    office = Office(start_lab, data)
    office.shell("group1", "head -c 1M /dev/urandom > moving/one; ln moving/one moving/two")
    limit(office, office.files / "moving", "2MiB")
    assert counted_bytes(office, "group1") >= 1 << 20
    office.namespace(*MOVE)
    assert counted_bytes(office, "group2") >= 1 << 20


def test_a_move_out_of_a_full_share_leaves_the_folder_open(start_lab, data):
    office = Office(start_lab, data)
    office.shell("group1", "head -c 2M /dev/urandom > moving/large")
    limit(office, office.files, "1MiB")
    assert counted_bytes(office, "group1") >= 2 << 20
    office.namespace(*MOVE)
    assert ("moving", "group2", "open", None) in office.places()


def test_a_move_leaves_a_file_of_another_folder_alone(start_lab, data):
    office = Office(start_lab, data)
    office.shell("group1", "echo text > moving/report; echo text > twin/held")
    with office.lab.connect(7000, timeout=300) as server:
        evaluate(server, f"(top := '{office.files}')")
        assert evaluate(server, "(held := os.open(f'{top}/twin/held', os.O_RDONLY))").isdigit()
        assert evaluate(server, f"exec({LINK_JUST_BEFORE_CLOSING!r})") == "saving"
        office.namespace(*MOVE)
        assert server.makefile().readline() == "None\n"
        server.sendall(b"os.read(held, 4)\n")
        # An error ends this server.
        assert server.makefile().readline() == "b'text'\n"


def test_files_without_names_and_old_versions_do_not_hold_a_move_up(start_lab, data):
    office = Office(start_lab, data)
    office.shell("group1", "for f in a b c; do seq 9999 > moving/$f; done; mkdir moving/d")
    limit(office, office.files / "moving/d", "1MiB")
    office.lab.understudy("snapshot take", "--group", "group1")
    with office.lab.connect(7000, timeout=300) as server:
        evaluate(server, f"os.open('{office.files}/moving/a', os.O_RDONLY)")
        office.shell("group1", "rm moving/a; seq 19999 > moving/b; echo >> moving/c")
        before = office.show("group1", "moving")
        office.namespace(*MOVE)
    assert office.show("group2", "moving") == before


def test_a_folder_stays_open_where_it_is_unless_the_quotas_there_have_room(start_lab, data):
    office = Office(start_lab, data)
    office.shell("group1", "head -c 2M /dev/urandom > moving/large; chown 7 moving/large")
    limit(office, office.files, "1MiB", "group2")
    assert f"the quota of {office.files} would be too full" in office.refusal(*MOVE)
    limit(office, office.files, "3MiB", "group2")
    office.lab.understudy("quota set", "--group", "group2", "--user", 7, "--size", "1MiB")
    assert "quota" in office.refusal(*MOVE)
    office.lab.understudy("quota remove", "--group", "group2", "--user", 7)

    limit(office, office.files / "moving", "9MiB")
    command = office.move_until("FinishArrival")
    limit(office, office.files, "1MiB", "group2")
    office.shell("group2", "touch /run/go-on")
    assert '"moving" stays in group1' in command.stderr.read()
    assert ("moving", "group1", "open", None) in office.places()


def test_a_folder_does_not_move_from_under_a_lock(start_lab, data):
    office = Office(start_lab, data)
    with office.lab.connect(7000, timeout=300) as server:
        def lock(how):
            server.sendall(f"os.lockf(file, os.{how}, 0)\n".encode())
            assert server.makefile().readline() == "None\n"

        evaluate(server, f"(file := os.open('{office.files}/moving/total', os.O_CREAT | 2))")
        command = office.move_until("HasRoom")
        lock("F_LOCK")
        office.shell("group2", "touch /run/go-on")
        complaint = f"holds a lock in {office.files}/moving/total"
        assert complaint in command.stderr.read()
        early = office.namespace(*MOVE, check=False)
        assert complaint in early.stderr and "sent" not in early.stdout
        lock("F_ULOCK")

        (office.lab.folder / "programs").rename(office.lab.folder / "used")
        command = office.move_until("Close")
        attempt = "try: os.lockf(file, os.F_LOCK, 0)\nexcept OSError as e: refusal = e.strerror"
        assert evaluate(server, f"exec({attempt!r}) or refusal") == "Device or resource busy"
        office.shell("group1", "touch /run/go-on")
        assert command.wait(120) == 0
