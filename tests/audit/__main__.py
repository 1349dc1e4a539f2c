"""python3 -m tests.audit {all,run,record,check}, from the top of the repository."""

import argparse
import re
import subprocess
import sys
import time
from dataclasses import fields
from pathlib import Path

from .outcome import interrupt_once, judge, run_and_judge, store, stored
from .record import DIALECTS, record
from .suite import PARTS


def program_or_release(word):
    if not re.fullmatch(r"[\d.]+", word):
        return Path(word)
    from .repository import ROOT
    built = subprocess.check_output([ROOT / "tests/formats/build-old-programs", word], text=True)
    return Path(built.strip()) / "understudy"


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m tests.audit")
    verbs = parser.add_subparsers(dest="verb", required=True)

    whole = verbs.add_parser("all", help="run the parts of a release's audit, one after another")
    whole.add_argument("folder", type=Path, help="for a new folder of each part")
    whole.add_argument("parts", nargs="*", help=f"by default all: {', '.join(PARTS)}")
    whole.add_argument("--seed", type=int, default=1)
    whole.add_argument("--other-build", type=Path, metavar="PROGRAM",
                       help="to upgrade to; by default this one")

    run = verbs.add_parser("run", help="record clients through faults in a lab, and check")
    run.add_argument("protocol", choices=DIALECTS)
    run.add_argument("folder", type=Path, help="a new folder, for the records and the nodes' logs")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--faults", type=int, help="by default, one of each kind")
    run.add_argument("--skip", type=int, default=0, help="this many of the seed's first faults")
    run.add_argument("--kinds", nargs="+", help="kinds of fault, or sets of them: first (the "
                     "default), second, third, fourth, fifth, close, cold, narrow, outbound, "
                     "pools, seats, rejoining, logs, or with --load 0, ending, fatal, moving or "
                     "resting")
    run.add_argument("--load", type=int, default=200, help="connections of background load")
    run.add_argument("--preset", default="mean",
                     help="of the background load, such as hot; cold also slows the disks' reads")
    run.add_argument("--read-back", type=float, metavar="SHARE",
                     help="of the background load's uploads, to fetch and compare")
    run.add_argument("--log-size", default="64MiB",
                     help="small by default, so that checkpoints are cut and copied all the time")
    run.add_argument("--plain-clients", action="store_true",
                     help="also record clients without timestamps, SACK or window scaling")
    run.add_argument("--neighbour", action="store_true",
                     help="also record a second group, behind the same gateways")
    run.add_argument("--forking", action="store_true",
                     help="have Redis fork all the time, to save and to rewrite its log")
    run.add_argument("--other-build", type=Path, metavar="PROGRAM",
                     help="another build of understudy, to upgrade to and back from")
    run.add_argument("--earlier-build", type=program_or_release, metavar="PROGRAM",
                     help="or a release's number: the group begins on it, and all faults strike "
                     "amid a roll")
    run.add_argument("--capture-load", action="store_true",
                     help="keep the background load's headers, to explain it if it is late")
    run.add_argument("--host-disks", action="store_true",
                     help="keep state on the host's disk: no stuck disks, and no lost writes")
    run.add_argument("--volatile-disks", action="store_true",
                     help="have a crash also drop and tear direct writes that were not synced")
    run.add_argument("--disk-mb", type=float, default=0,
                     help="what each replica's disk reads and writes in a second, together")
    run.add_argument("--card-mb", type=float, default=0,
                     help="what each replica's network card carries in a second, each way")
    run.add_argument("--ipv6", action="store_true", help="have all clients use IPv6")
    run.add_argument("--pools", action="store_true", help="have a second pool of gateways")

    recorder = verbs.add_parser("record", help="only run the clients (needs CAP_NET_RAW)")
    recorder.add_argument("protocol", choices=DIALECTS)
    recorder.add_argument("address", help="the group's virtual address")
    recorder.add_argument("port", type=int)
    recorder.add_argument("folder", type=Path)
    recorder.add_argument("--export", default="/srv/share", help="the folder, or SMB's share")
    recorder.add_argument("--seconds", type=float, help="by default, until SIGTERM or SIGINT")
    recorder.add_argument("--seed", type=int, default=1)
    recorder.add_argument("--reconnect", action="store_true",
                          help="replace clients whose connections have ended")
    recorder.add_argument("--progress", action="store_true",
                          help="keep printing the time up to which all clients were answered")

    check = verbs.add_parser("check", help="only judge a recording")
    check.add_argument("folder", type=Path)
    check.add_argument("--outage", nargs=2, type=float, action="append", default=[],
                       metavar=("LOST", "BACK"), help="Unix times between which there was surely "
                       "no majority; the 5 s before and the 30 s after count as uncertain")
    return parser.parse_args()


def run_part(name, options):
    from .repository import UNDERSTUDY
    folder, (protocol, *words) = options.folder / name, PARTS[name].split()
    if protocol == "pytest":
        command = ["pytest", "-q", "--keep-logs", folder, *words]
    else:
        command = [__package__, "run", protocol, folder, *words, "--volatile-disks",
                   f"--seed={options.seed}", f"--other-build={options.other_build or UNDERSTUDY}"]
    with subprocess.Popen([sys.executable, "-m", *command]) as part:
        try:
            part.wait()
        finally:
            part.terminate()
            part.wait()
    if protocol == "pytest":
        folder.mkdir(parents=True, exist_ok=True)
        store(folder, [f"pytest ended with {part.returncode}"] if part.returncode else [])
    return part.returncode == 0


def run_parts(options):
    """Returns whether any failed."""
    if unknown := set(options.parts) - PARTS.keys():
        raise SystemExit(f"there is no part called {unknown.pop()}")
    failed = []
    try:
        for name in options.parts or PARTS:
            began = time.monotonic()
            failed.append(name)
            if run_part(name, options):
                failed.pop()
            print(f"Part {name} {'FAILED' if name in failed else 'held'}, "
                  f"in {time.monotonic() - began:.0f} s", flush=True)
    except KeyboardInterrupt:
        print("Interrupted, so later parts were not run")
    for name in failed:
        print(f"Verdict on {name}: {stored(options.folder / name)}")
    print(f"Failed: {', '.join(failed) or 'none'}")
    return bool(failed)


def main():
    options = parse_options()
    if options.verb == "record":
        return record(options)
    if options.verb == "check":
        report, breaches = judge(options.folder, options.outage)
        print(report)
        return bool(breaches)
    interrupt_once()
    if options.verb == "all":
        return run_parts(options)
    from .run import Plan, run  # Only this verb needs the rest of the repository.
    plan = Plan(**{field.name: getattr(options, field.name) for field in fields(Plan)})
    folder = options.folder.resolve()
    return not run_and_judge(lambda: run(plan, folder), folder)


sys.exit(main())
