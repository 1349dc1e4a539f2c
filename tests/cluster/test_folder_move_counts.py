"""Open bugs where `namespace move` meets the quotas' counts."""

import json
import os

import pytest
from evaluator import evaluate
from harness.lab import wait_for
from test_folder_moves import Office
from test_known_issues import expect, still_open

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="the agent needs root")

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


def limit(office, folder, size):
    office.lab.understudy("quota set", "--group", "group1", "--folder", folder, "--size", size)


def counted_bytes(office, group):
    def once_counted():
        listed = json.loads(office.lab.understudy("quota list", "--group", group, "--json").stdout)
        return not listed["counting"] and listed["folders"]

    [folder] = wait_for(once_counted, "the count", 120)
    return folder["bytes"]


@still_open("move-takes-linked-files-out-of-a-quota")
def test_a_moved_folders_quota_counts_files_with_two_names(start_lab, data):
    office = Office(start_lab, data)
    office.shell("group1", "head -c 1M /dev/urandom > moving/one; ln moving/one moving/two")
    limit(office, office.files / "moving", "2MiB")
    assert counted_bytes(office, "group1") >= 1 << 20
    office.namespace("move", "moving", "--to", "group2")
    expect(counted_bytes(office, "group2") >= 1 << 20, "the file counts for the folder")


@still_open("move-out-of-a-full-share-cannot-end")
def test_a_move_out_of_a_full_share_leaves_the_folder_open(start_lab, data):
    office = Office(start_lab, data)
    office.shell("group1", "head -c 2M /dev/urandom > moving/large")
    limit(office, office.files, "1MiB")
    assert counted_bytes(office, "group1") >= 2 << 20
    office.namespace("move", "moving", "--to", "group2", check=False)
    states = [state for folder, _, state, _ in office.places() if folder == "moving"]
    expect(states == ["open"], states)


@still_open("move-takes-a-file-of-another-folder")
def test_a_move_leaves_a_file_of_another_folder_alone(start_lab, data):
    office = Office(start_lab, data)
    office.shell("group1", "echo text > moving/report; echo text > twin/held")
    with office.lab.connect(7000, timeout=300) as server:
        evaluate(server, f"(top := '{office.files}')")
        assert evaluate(server, "(held := os.open(f'{top}/twin/held', os.O_RDONLY))").isdigit()
        assert evaluate(server, f"exec({LINK_JUST_BEFORE_CLOSING!r})") == "saving"
        office.namespace("move", "moving", "--to", "group2")
        assert server.makefile().readline() == "None\n"
        server.sendall(b"os.read(held, 4)\n")
        # An error ends this server.
        expect(server.makefile().readline() == "b'text'\n", "the open file can be read")
