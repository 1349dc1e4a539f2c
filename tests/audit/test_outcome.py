"""A run's verdict is stored, and printed last, however the run ends."""

import signal
import subprocess
import sys
from pathlib import Path

import pytest

from . import outcome
from .records import CLIENTS, REPORT

BREACH = "BROKEN  4. Resumption within 1.5 s"
SIGNALLED_RUN = """
import os, pathlib, sys, time
from tests.audit.outcome import interrupt_once, run_and_judge
interrupt_once()
run_and_judge(lambda: (os.kill(os.getpid(), int(sys.argv[2])), time.sleep(60)),
              pathlib.Path(sys.argv[1]))
"""


def test_a_run_that_dies_is_judged_as_far_as_it_came(tmp_path, monkeypatch, capsys):
    def die():
        (tmp_path / CLIENTS).touch()
        raise OSError("the lab is gone")

    monkeypatch.setattr(outcome, "judge", lambda folder: ("the report", [BREACH]))
    assert not outcome.run_and_judge(die, tmp_path)
    verdict = f"FAILED\nThe run ended early: OSError('the lab is gone')\n{BREACH}"
    assert outcome.stored(tmp_path) == verdict
    assert capsys.readouterr().out.endswith(verdict + "\n")
    assert (tmp_path / REPORT).read_text() == "the report\n"


@pytest.mark.parametrize("records, holds", [([CLIENTS], True), ([], False)])
def test_only_a_judged_run_holds(tmp_path, monkeypatch, records, holds):
    monkeypatch.setattr(outcome, "judge", lambda folder: ("the report", []))
    assert outcome.run_and_judge(lambda: [(tmp_path / name).touch() for name in records],
                                 tmp_path) == holds
    assert (outcome.stored(tmp_path) == outcome.HELD) == holds


@pytest.mark.parametrize("ending, reason", [(signal.SIGTERM, "SIGTERM"),
                                            (signal.SIGKILL, "was killed")])
def test_a_run_that_is_ended_has_failed(tmp_path, ending, reason):
    subprocess.run([sys.executable, "-c", SIGNALLED_RUN, tmp_path, str(int(ending))],
                   cwd=Path(__file__).parents[2])
    assert outcome.stored(tmp_path).startswith("FAILED") and reason in outcome.stored(tmp_path)
