"""Damage that passes, or that no peer can mend, costs only what it has really destroyed."""

import os
import random

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.recovery import holding, replica
from test_witnesses import trust

UNUSED = random.Random(1).randbytes(4096)


def flip(path, offset):
    """Twice restores it."""
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), offset)


def spoil(path, text):
    flip(path, path.read_bytes().index(text))


def ask(lab, expression):
    with lab.connect(7000, timeout=60) as connection:
        return evaluate(connection, expression)


def ask_once_served(lab, expression):
    def attempt():
        try:
            return ask(lab, expression)
        except ConnectionRefusedError:
            return None

    return wait_for(attempt, "the group to serve", 60)


def state(lab, name):
    return lab.machine(name).state_folder


@pytest.fixture
def lab(start_lab, data):
    (data / "unused").write_bytes(UNUSED)
    lab = start_lab(EVALUATOR, data=[data], set=['scrub_interval = "2s"'])
    assert ask_once_served(lab, f"open('{data}/note', 'wb', 0).write(b'confirmed')") == "9"
    return lab


def read_note(lab, data):
    return ask_once_served(lab, f"open('{data}/note').read()")


def test_logs_that_read_wrongly_at_a_start_are_taken_up_again(lab, data):
    lab.crash("a", "b", "c")
    for name in "abc":
        flip(state(lab, name) / "log/current/label", 3)
    lab.start()
    for name in "abc":
        wait_for(lambda: "the log is damaged" in lab.machine(name).log.read_text(), "the salvage")
        flip(state(lab, name) / "log/damaged/label", 3)
    assert read_note(lab, data) == "confirmed"
    wait_for(lambda: read_note(lab, data) and not list(lab.folder.glob("**/log/damaged*")),
             "the old logs to be deleted")


def test_manifests_that_read_wrongly_at_a_start_are_read_again(lab, data):
    lab.crash("a", "b", "c")
    manifests = {name: state(lab, name) / "volume/manifest" for name in "abc"}
    sound = {name: path.read_bytes() for name, path in manifests.items()}
    for path in manifests.values():
        path.write_bytes(b"nonsense")
    lab.start()
    wait_for(lambda: all(replica(lab, name)["reachable"] for name in "abc"), "all to start")
    lab.pause("a", "b", "c")
    for name, path in manifests.items():
        path.write_bytes(sound[name])
    lab.resume("a", "b", "c")
    assert read_note(lab, data) == "confirmed"


def test_a_rescue_export_has_the_log_s_writes_and_leaves_no_mark(lab, data, tmp_path):
    last = lab.primary()
    lab.crash("a", "b", "c")
    spoil(state(lab, last) / "volume/files", UNUSED)

    def export(target, *options):
        return lab.understudy("export", tmp_path / target, "--state", state(lab, last), *options,
                              check=False)

    assert "--skip-damaged" in export("refused").stderr
    assert "--skip-damaged" in export("old", "--checkpoint-only").stderr
    rescue = export("rescued", "--skip-damaged")
    assert rescue.returncode == 1 and "unused" in rescue.stderr
    assert (tmp_path / "rescued" / data.relative_to("/") / "note").read_text() == "confirmed"
    assert not (state(lab, last) / "volume/damaged").exists()


def test_a_marked_last_disk_serves_and_is_copied_once_the_bad_file_is_deleted(lab, data):
    last = lab.primary()
    lab.crash("a", "b", "c")
    lab.wipe(*set("abc") - {last})
    spoil(state(lab, last) / "volume/files", UNUSED)
    (state(lab, last) / "volume/damaged").write_text("a block fails its checksum")
    lab.start()
    assert read_note(lab, data) == "confirmed"
    assert ask(lab, f"os.remove('{data}/unused')") == "None"
    lab.wait_ready()


def test_memory_that_is_bad_on_every_disk_is_written_again(lab, tmp_path):
    page = "bytes(i * i % 251 for i in range(3 * 4096))"
    with lab.connect(7000, timeout=60) as connection:
        evaluate(connection, f"globals().update(kept={page})")
        for name in "abc":
            lab.understudy("export", tmp_path / name, "--from", name)
        lab.pause("a", "b", "c")
        for name in "abc":
            path = state(lab, name) / "volume/attachments"
            stored = path.read_bytes()
            for offset in range(0, len(stored), 4096):
                if stored[offset:offset + 4096] in eval(page):
                    flip(path, offset)
        lab.resume("a", "b", "c")
        wait_for(lambda: "could not be mended yet" in lab.logs(1000), "the damage to be found")

        def is_mended():
            evaluate(connection, "0")
            return not any(replica(lab, name)["scrub"]["damaged_blocks"] for name in "abc")

        wait_for(is_mended, "the memory to be written again", 60)
        lab.crash("a", "b", "c")
        lab.start()
        assert evaluate(connection, f"kept == {page}") == "True"


def test_an_export_passes_over_a_backup_that_is_cut_off(lab, data, tmp_path):
    cut_off, other = lab.backups()
    lab.understudy("export", tmp_path / "first", "--from", other)
    lab.cut(cut_off)
    assert ask(lab, f"open('{data}/note', 'wb', 0).write(b'later')") == "5"
    lab.understudy("export", tmp_path / "second", "--timeout", 20)
    assert (tmp_path / "second" / data.relative_to("/") / "note").read_text() == "later"


def test_damage_before_the_checkpoint_costs_no_later_write(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])
    last = lab.primary()
    lab.crash(min(set("abc") - {last}))  # The log is kept for it.
    ask_once_served(lab, "'EARLY-MARK EARLY-MARK'")
    lab.understudy("export", tmp_path / "checkpoint", "--from", last)
    lab.understudy("exec", "--", "sh", "-c", f"printf confirmed > {data}/note", input="")
    lab.crash("a", "b", "c")
    lab.wipe(*set("abc") - {last})
    flip(*holding(state(lab, last), b"EARLY-MARK")[0])
    rescue = lab.understudy("export", tmp_path / "out", "--state", state(lab, last),
                            "--skip-damaged", check=False)
    assert rescue.returncode == 1 and "the log is damaged" in rescue.stderr
    assert (tmp_path / f"out{data}/note").read_text() == "confirmed"
    lab.start()
    trust(lab)
    assert read_note(lab, data) == "confirmed"
