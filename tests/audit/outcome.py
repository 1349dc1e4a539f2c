"""Keeps a run's verdict in its folder, however the run ends."""

import signal
import traceback
from contextlib import contextmanager

from .check import Verdict, load
from .late_load import explain
from .records import CLIENTS, LOAD_PACKETS, REPORT, VERDICT

HELD = "held"


def judge(folder, outages=()):
    """Returns the whole report, and its lines on the broken promises."""
    recording = load(folder)
    for lost, back in outages:
        recording.faults.append({"kind": "outage", "start": lost - 5, "lost": lost, "back": back,
                                 "end": back + 30, "gateway_crashed": True})  # For all we know.
    verdict = Verdict(recording)
    report = [f"== {folder}", verdict.report()]
    if verdict.late_load and (folder / LOAD_PACKETS).exists():
        report += explain(folder, verdict.late_load)
    return "\n".join(report), verdict.breaches()


def store(folder, failures):
    (folder / VERDICT).write_text("\n".join(["FAILED", *failures] if failures else [HELD]) + "\n")


def stored(folder):
    file = folder / VERDICT
    return file.read_text().strip() if file.exists() else "FAILED\nThe run did not begin"


def interrupt_once():
    """A timeout may signal both a run and its parent, which passes that on."""
    def interrupt(number, _):
        for each in (signal.SIGINT, signal.SIGTERM):
            signal.signal(each, lambda *_: None)
        raise KeyboardInterrupt(signal.Signals(number).name)

    for each in (signal.SIGINT, signal.SIGTERM):
        signal.signal(each, interrupt)


def run_and_judge(action, folder):
    """What an action that fails has recorded is judged too. Returns whether all held."""
    failures = []

    @contextmanager
    def step(name):
        store(folder, [*failures, f"{name} was killed, or is still under way"])
        try:
            yield
        except (Exception, KeyboardInterrupt, SystemExit) as error:
            traceback.print_exc()
            failures.append(f"{name} ended early: {error!r}")

    folder.mkdir(parents=True, exist_ok=True)
    if (folder / VERDICT).exists():
        raise SystemExit(f"{folder} holds an earlier run: name a new folder")
    with step("The run"):
        action()
    for clients in sorted([*folder.glob(CLIENTS), *folder.glob(f"*/{CLIENTS}")]):
        with step(f"The check of {clients.parent}"):
            report, breaches = judge(clients.parent)
            failures += breaches
            (clients.parent / REPORT).write_text(report + "\n")
            print(report, flush=True)
    if not failures and not (folder / REPORT).exists():
        failures.append("The run recorded nothing")
    store(folder, failures)
    print(f"Verdict on {folder}: {stored(folder)}", flush=True)
    return not failures
