"""Rolling a lab's nodes to the stand-in for the next release."""

from __future__ import annotations

import functools
import subprocess
from pathlib import Path

from .lab import ROOT, Lab, Word


@functools.cache
def next_release() -> Path:
    folder = subprocess.check_output([ROOT / "tests/formats/build-next-release"], text=True)
    return Path(folder.strip()) / "understudy"


def restart_command(lab: Lab, name: str, program: Path) -> list[Word]:
    script = '"$0" lab stop "$1" && "$0" lab start "$1" --program "$2"'
    return ["sh", "-c", script, lab.program, name, program]


def roll(lab: Lab, program: Path, *names: str) -> None:
    for name in names:
        lab.understudy("roll", name, "--timeout", 240, "--", *restart_command(lab, name, program),
                       timeout=600)
