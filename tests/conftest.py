"""What all Python tests share: their order, their folders, and what is kept when they fail."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest


def pytest_addoption(parser):
    parser.addoption("--keep-logs", type=Path, metavar="FOLDER",
                     help="copy each failed test's logs to a folder in this one")


def pytest_configure(config):
    # A worker with a disk of its own does not see the folder that was made for it.
    if config.option.basetemp:
        Path(config.option.basetemp).parent.mkdir(mode=0o700, parents=True, exist_ok=True)


def pytest_collection_modifyitems(items):
    """Groups and long tests go first, so that no worker is left to run one alone at the end."""
    long = (Path(__file__).parent / "runner/long-tests").read_text().split()

    def rank(item):
        if item.get_closest_marker("xdist_group"):
            return -1
        return long.index(item.originalname) if item.originalname in long else len(long)

    items.sort(key=rank)


@pytest.fixture
def tmp_path(tmp_path):
    """Emptied at once, so that each test finds the same free space."""
    yield tmp_path
    subprocess.run(["find", tmp_path, "-xdev", "-mindepth", "1", "-delete"])


def keep_logs(item, report):
    kept = item.config.option.keep_logs / re.sub(r"[^\w.-]+", "_", item.nodeid)[-200:]
    kept.mkdir(parents=True, exist_ok=True)
    sections = [f"--- {title}\n{text}" for title, text in report.sections]
    (kept / f"{report.when}.txt").write_text("\n".join([report.longreprtext, *sections]))
    # Only these, since a test's other folders may be huge, or mounts that hang.
    top = item.config._tmp_path_factory.getbasetemp()
    for pattern in ("*/*.log", "*/lab*/*.log", "audit*/*"):
        for file in top.glob(pattern):
            if file.is_file() and not (top / file.relative_to(top).parts[0]).is_symlink():
                copy = kept / file.relative_to(top)
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(file, copy)


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed and item.config.option.keep_logs:
        keep_logs(item, report)
