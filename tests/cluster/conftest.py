"""Fixtures for tests on a real cluster. Each lab has its own folder and namespaces, so tests can
run side by side. bench/harness has the objects that they return."""

import os
import shutil
import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench"))

from harness.lab import Lab  # noqa: E402
from harness.servers import SERVERS, Server  # noqa: E402
from scratch_host import ScratchHost  # noqa: E402

LABS = pytest.StashKey[list[Lab]]()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed:
        for lab in item.stash.get(LABS, []):
            report.sections.append((f"logs of {lab.folder.name}", lab.logs()))


@pytest.fixture
def data(tmp_path):
    """An empty folder for a server's files."""
    folder = tmp_path / "data"
    folder.mkdir()
    yield folder
    shutil.rmtree(folder, ignore_errors=True)


@pytest.fixture(params=list(SERVERS))
def server(request, data):
    """Runs the test once with diod and once with Redis."""
    return SERVERS[request.param](data)


@pytest.fixture
def start_lab(request, tmp_path):
    """start_lab(server, **options of `lab up`) returns a ready Lab, which ends with the test.

    The server is a Server from harness.servers, or a command.
    """
    labs = request.node.stash.setdefault(LABS, [])

    def start(server, **options):
        labs.append(Lab(tmp_path / f"lab{len(labs) + 1}"))
        if isinstance(server, Server):
            return labs[-1].up(server.command, **{"data": [server.data], **options})
        return labs[-1].up(server, **options)

    yield start
    for lab in labs:
        lab.down()


@pytest.fixture
def scratch_host(request, tmp_path):
    if os.getuid() != 0:
        pytest.skip("a host of its own takes root's rights")
    host = ScratchHost(tmp_path)
    request.node.stash.setdefault(LABS, []).append(host.lab)
    yield host
    host.close()
