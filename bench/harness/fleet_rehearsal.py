"""The fleet's load and its three failures, in a lab on one machine."""

from __future__ import annotations

import subprocess
import time
from argparse import Namespace
from pathlib import Path

from .fleet_roles import load_commands
from .fleet_summary import summarize
from .lab import Lab, LabError, wait_for
from .load import GENERATOR
from .measure import cores_used
from .scenario import temporary_lab
from .servers import SERVERS


def primaries(lab: Lab) -> list[str]:
    return [group["primary"] for group in lab.status()["groups"]]


def hold_steady(lab: Lab, seconds: float) -> None:
    before = [group["epoch"] for group in lab.status()["groups"]]
    cores = cores_used(lab, seconds)
    failovers = sum(group["epoch"] != epoch for group, epoch in zip(lab.status()["groups"], before))
    gateways = sum(used for name, used in cores.items() if name.startswith("g"))
    print(f"Steady for {seconds:g} s: {failovers} groups failed over unprovoked; replicas used "
          f"{sum(cores.values()) - gateways:.2f} cores, and gateways {gateways:.2f}", flush=True)


def inflict_failures(lab: Lab, pools: int) -> None:
    def announce(what: str) -> None:
        print(f"Time {time.time():.0f}: {what}", flush=True)

    groups = len(lab.addresses)
    for count in sorted({1, max(1, groups // 4)}):
        victims = primaries(lab)[:count]
        announce(f"crashing {count} of the primaries")
        lab.crash(*victims)
        time.sleep(3)
        announce("starting them again")
        lab.start()
        lab.wait_ready(timeout=300)
        time.sleep(3)
    if sum(node.kind == "gateway" for node in lab.nodes()) > pools:
        announce("crashing a gateway")
        lab.crash("g1")
        time.sleep(3)
        lab.start()
        time.sleep(3)
    announce("losing 5% of the packets of a tenth of the machines")
    lab.shape(*(node.name for node in lab.nodes()[::10]), loss_percent=5)
    time.sleep(6)
    lab.heal()
    lab.wait_ready(timeout=300)
    time.sleep(3)
    announce("cutting off a third of the machines, one in each group")
    lab.cut(*(group["replicas"][number % 3]["name"]
              for number, group in enumerate(lab.status()["groups"])))
    time.sleep(4)
    announce("healing them together")
    lab.heal()
    lab.wait_ready(timeout=300)
    time.sleep(2)


def is_measuring(log: Path, generator: subprocess.Popen[bytes]) -> bool:
    if generator.poll() is not None:
        raise LabError(f"a generator gave up: {log.read_text()[-1000:]}")
    return "measuring" in log.read_text()


def rehearse(options: Namespace) -> bool:
    with temporary_lab(SERVERS[options.server], groups=options.groups, set=options.set, timeout=300,
                       gateways=options.gateways * options.pools,
                       pools=options.pools) as (lab, server):
        options.out = lab.folder / "results"
        options.out.mkdir()
        generators = {}
        for turn, command in enumerate(
                load_commands(GENERATOR, server, lab.addresses, 0, 1, options, seconds=0)):
            log = options.out / f"load-{turn}.log"
            with open(log, "w") as output:
                generators[log] = lab.spawn(*command, stdout=output, stderr=output)
        wait_for(lambda: all(is_measuring(*each) for each in generators.items()),
                 "all connections to open", timeout=600)
        hold_steady(lab, options.seconds)
        if not options.no_failures:
            inflict_failures(lab, options.pools)
        for generator in generators.values():
            generator.terminate()
        for generator in generators.values():
            generator.wait()
        return summarize([options.out])
