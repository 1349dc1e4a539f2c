"""`export --state` gets all that it can out of a last disk, and says what it lacks."""

import os
from pathlib import Path

from evaluator import EVALUATOR
from test_recovery_last_copy import ask, spoil


def stop_all(lab):
    """Returns the folder of one that has every write."""
    last = lab.primary()
    lab.crash(*"abc")
    return lab.machine(last).state_folder


def test_a_log_without_the_record_of_its_end_does_not_pass_for_whole(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])
    ask(lab, "open('note', 'w').write('confirmed')")
    state = stop_all(lab)
    lab.understudy("export", tmp_path / "whole", "--state", state)
    (state / "log/current/newest").unlink()
    refused = lab.understudy("export", tmp_path / "out", "--state", state, check=False)
    assert refused.returncode == 1 and "the log is damaged" in refused.stderr


def test_a_bad_block_costs_no_write_from_before_the_server_read_it(start_lab, data, tmp_path):
    archive = os.urandom(50_000)
    (data / "archive").write_bytes(archive)
    lab = start_lab(EVALUATOR, data=[data])
    ask(lab, "open('note', 'w').write('confirmed')")
    ask(lab, "len(open('archive', 'rb').read())")
    state = stop_all(lab)
    spoil(state / "volume/files", archive[:64])
    done = lab.understudy("export", tmp_path / "out", "--state", state, "--skip-damaged",
                          check=False)
    assert done.returncode == 1, done.stderr
    assert Path(f"{tmp_path}/out{data}/note").read_text() == "confirmed", done.stderr
