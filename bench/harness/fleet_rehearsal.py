"""The fleet's load and its failures, in a lab on one machine."""

from __future__ import annotations

import json
import shutil
import subprocess
import sys
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from .fleet_roles import load_commands, make_bundle
from .fleet_summary import percentile, summarize
from .lab import ROOT, Lab, LabError, flags, wait_for
from .load import GENERATOR
from .measure import cores_used
from .scenario import temporary_lab
from .servers import SERVERS


def primaries(lab: Lab) -> list[str]:
    return [group["primary"] for group in lab.status()["groups"]]


def hold_steady(lab: Lab, seconds: float) -> None:
    cores = cores_used(lab, seconds)
    gateways = sum(used for name, used in cores.items() if name.startswith("g"))
    print(f"Steady for {seconds:g} s: replicas used "
          f"{sum(cores.values()) - gateways:.2f} cores, and gateways {gateways:.2f}", flush=True)


def inflict_failures(lab: Lab, pools: int) -> None:
    def hold(kind: str, seconds: float, strike: Callable[[], list[str]]) -> None:
        at, struck = time.time(), strike()
        fault = {"kind": kind, "at": int(at), "late": time.time() - at, "replicas": struck}
        time.sleep(seconds)
        (lab.folder / f"fault-{at:.0f}.json").write_text(json.dumps({**fault, "end": time.time()}))

    groups = len(lab.addresses)
    for count in sorted({1, max(1, groups // 4)}):
        victims = primaries(lab)[:count]
        hold("primary" if count == 1 else "quarter", 3, lambda: lab.crash(*victims))
        lab.start()
        lab.wait_ready(timeout=300)
        time.sleep(3)
    if sum(node.kind == "gateway" for node in lab.nodes()) > pools:
        hold("gateway", 3, lambda: lab.crash("g1"))
        lab.start()
        time.sleep(3)
    hold("tenth", 6, lambda: lab.shape(*(node.name for node in lab.nodes()[::10]), loss_percent=5))
    lab.heal()
    lab.wait_ready(timeout=300)
    time.sleep(3)
    third = [group["replicas"][number % 3]["name"]
             for number, group in enumerate(lab.status()["groups"])]
    hold("third", 4, lambda: lab.cut(*third))
    lab.heal()
    lab.wait_ready(timeout=300)
    time.sleep(2)


def is_measuring(log: Path, generator: subprocess.Popen[bytes]) -> bool:
    if generator.poll() is not None:
        raise LabError(f"a generator gave up: {log.read_text()[-1000:]}")
    return "measuring" in log.read_text()


@contextmanager
def lab_under_load(options: Namespace, during: Callable[[Lab], None]) -> Iterator[Path]:
    """Yields the folder of logs and results, once `during` has run and the load has ended."""
    with temporary_lab(SERVERS[options.server], groups=options.groups, set=options.set, timeout=300,
                       gateways=options.gateways * options.pools,
                       pools=options.pools if options.pools > 1 else None) as (lab, server):
        options.out = lab.folder
        generators = {}
        for turn, command in enumerate(
                load_commands(GENERATOR, server, lab.addresses, 0, 1, options, seconds=0)):
            log = options.out / f"load-{turn}.log"
            with open(log, "w") as output:
                generators[log] = lab.spawn(*command, stdout=output, stderr=output)
        wait_for(lambda: all(is_measuring(*each) for each in generators.items()),
                 "all connections to open", timeout=600)
        during(lab)
        for generator in generators.values():
            generator.terminate()
        for generator in generators.values():
            generator.wait()
        yield lab.folder


def rehearse(options: Namespace) -> bool:
    def during(lab: Lab) -> None:
        hold_steady(lab, options.seconds)
        if not options.no_failures:
            inflict_failures(lab, options.pools)

    with lab_under_load(options, during) as folder:
        if options.keep:
            options.keep.mkdir(parents=True, exist_ok=True)
            for file in [*folder.glob("*.log"), *folder.glob("*.json")]:
                shutil.copy(file, options.keep)
        return summarize([folder])


def capacity(options: Namespace) -> int:
    """Tries each number of mean groups, until the machine fails to carry one."""
    most = 0
    for options.groups in sorted(options.sizes):
        with lab_under_load(options, lambda lab: hold_steady(lab, options.seconds)) as folder:
            results = [json.loads(file.read_text()) for file in folder.glob("load-*.json")]
        if not all(result["intact"] for result in results):
            raise LabError(f"with {options.groups} groups, a connection was lost or wronged")
        median, p99 = percentile(results, 0.5), percentile(results, 0.99)
        rate = sum(result["requests_per_second"] for result in results) / options.groups
        print(f"{options.groups} groups: {rate:,.0f} requests/s each, p50 {median:.1f} ms, "
              f"p99 {p99:.1f} ms", flush=True)
        if p99 >= 10:
            break
        most = options.groups
    print(f"Carried {most} groups with p99 under 10 ms")
    return 0


def dry_run(options: Namespace) -> bool:
    """`run`, with a lab's spare machines for separate ones."""
    names = [f"spare{number + 1}" for number in range(options.replicas + options.clients)]
    with temporary_lab(SERVERS["redis"], bare=True, spares=len(names)) as (lab, _):
        make_bundle(lab.folder / "bundle")
        work = lab.folder.with_name("work")  # Samba's users must be able to reach it.
        work.mkdir()
        own_work = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', work]
        parts = [lab.spawn(*map(str, own_work), sys.executable, ROOT / "bench/fleet", "run",
                           *flags(bundle=lab.folder / "bundle", work=work,
                                  state=lab.folder / "state" / name, out=options.out / name),
                           "--replicas", *names[:options.replicas],
                           "--clients", *names[options.replicas:], *options.words, on=name)
                 for name in names]
        return not any([part.wait() for part in parts]) and summarize([options.out])
