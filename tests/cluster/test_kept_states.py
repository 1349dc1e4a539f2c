"""Every commit opens the state folders of 0.5.0 and later as they are, and runs their runtimes."""

import pytest
from harness.lab import UNDERSTUDY
from upgrading import FORMATS, RELEASES, REPLICAS, Fixture, state

PINNED = sorted({listing.stem for listing in FORMATS.glob("layouts/*.txt")} - set(RELEASES))


@pytest.mark.parametrize("ending", ["power-loss", "clean-stop"])
@pytest.mark.parametrize("release", PINNED)
def test_a_released_runtime_carries_on_and_then_moves(start_lab, tmp_path, release, ending):
    fixture = Fixture(start_lab, tmp_path, ending, release)
    lab = fixture.lab
    lab.run(UNDERSTUDY, "export", "--image", "--state", state(lab, "a"), tmp_path / "image")
    assert b"private to after the checkpoint" in (tmp_path / "image/volume/files").read_bytes()
    lab.start(*REPLICAS, "g1")
    lab.wait_ready()
    assert "has moved from runtime" in lab.understudy("restart").stdout
    fixture.check()
