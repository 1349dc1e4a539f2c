"""Brings the ctest programs that run in real time into the timed stage."""

import json
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]


def timed_programs(folder):
    """Those that are built. A sanitized folder has only some."""
    if not (ROOT / folder).exists():
        return []
    listing = subprocess.check_output(["ctest", "--test-dir", ROOT / folder, "-L", "timed",
                                       "--show-only=json-v1"])
    return [(folder, test["name"]) for test in json.loads(listing)["tests"] if "command" in test]


@pytest.mark.timed
@pytest.mark.parametrize("folder, name", [*timed_programs("build"), *timed_programs("build-asan"),
                                          *timed_programs("build-tsan")])
def test_program(folder, name):
    # Sanitizers cannot cope with the wider address randomisation of recent kernels.
    launcher = [] if folder == "build" else ["setarch", "-R"]
    subprocess.run([*launcher, "ctest", "--test-dir", ROOT / folder, "-R", f"^{name}$",
                    "--output-on-failure", "--no-tests=error"], check=True)
