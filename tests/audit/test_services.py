"""A short share of the fourth set, and proof that each of its checks can fail."""

import copy
import dataclasses
import os
import shutil

import pytest

from .check import Verdict, load
from .run import Plan, run

pytestmark = [
    pytest.mark.timed,
    pytest.mark.xdist_group("audit-services"),
    pytest.mark.skipif(os.geteuid() != 0 or not os.access("/dev/fuse", os.W_OK),
                       reason="mounts a view, and runs a command as another user")]

KINDS = ["stream_through_power_loss", "view_through_crash", "refuse_memory_through_partition",
         "fill_volume_through_crash", "fragment_through_crash", "hide_port_through_partition"]

# The fault that has this field, a change to it, the promise that then breaks, and its words.
DOCTORS = [
    ("stream", lambda it: it.update(status=125), "exec", "status 125"),
    ("stream", lambda it: it["echoed"].update(sha256="0"), "exec", "echoed"),
    ("stream", lambda it: it["stored"].update(size=0), "exec", "stored"),
    ("readings", lambda it: it["readings"][-1].update(versions=["1"], asked=it["written"][-1] + 2),
     "fresh", "out of date"),
    ("readings", lambda it: it["readings"][-1].update(versions=["1", "2"]), "fresh", "never held"),
    ("readings", lambda it: it["readings"][-1].update(whole=False), "fresh", "never held"),
    ("readings", lambda it: it["readings"][-1].update(error="ENOENT"), "fresh", "ENOENT"),
    ("ledger", lambda it: it["held"].pop(), "files", "does not hold"),
    ("ledger", lambda it: it["appends"][0].update(answer="EIO"), "files", "EIO"),
    ("death", lambda it: it.update(status=125), "death", "neither served nor killed"),
    ("filling", lambda it: it.update(limit=it["limit"] // 2), "full", "did not hold"),
    ("filling", lambda it: it.update(limit=it["limit"] * 2), "full", "refused early"),
    ("filling", lambda it: it["status"].update(full=False), "full", "did not say"),
    ("filling", lambda it: it.update(grown=it["grown"] + 60), "full", "did not take effect"),
    ("knocks", lambda it: it.append([0, True]), "ports", "accepted 1"),
    ("divergences", lambda it: it.append("a: diverged"), "alike", "diverged"),
]


@pytest.fixture(scope="module")
def original(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("audit")
    run(Plan("mapped", faults=len(KINDS), kinds=KINDS, load=0,
             host_disks=not os.access("/dev/loop-control", os.W_OK)), folder)
    failures = request.session.testsfailed
    yield load(folder)
    if request.session.testsfailed == failures:
        shutil.rmtree(folder)


def test_the_services_hold_beside_a_server_of_mapped_files(original):
    verdict = Verdict(original)
    assert not verdict.broken, verdict.report()
    for judged in ("streamed bytes", "file readings", "logged deaths", "fragmented packets"):
        assert verdict.evidence[judged], verdict.report()


@pytest.mark.parametrize("field, doctor, promise, complaint", DOCTORS,
                         ids=[f"{each[0]}-{number}" for number, each in enumerate(DOCTORS)])
def test_doctored_services_are_caught(original, field, doctor, promise, complaint):
    faults = copy.deepcopy(original.faults)
    doctor(next(fault for fault in faults if field in fault)[field])
    verdict = Verdict(dataclasses.replace(original, faults=faults, sessions=[], packets=[]))
    assert any(complaint in text for _, text in verdict.violations[promise])
