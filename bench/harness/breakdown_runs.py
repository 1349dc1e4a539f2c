"""The runs of bench/breakdown: steady load, then crashes of the primary, or power losses."""

from __future__ import annotations

import json
import os
import re
import shutil
import subprocess
import sys
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from .breakdown_table import AFTERMATH_SECONDS
from .disk_limits import WRITERS, write_together
from .fleet_faults import packets_lost, sleep_until
from .fleet_plan import Fleet
from .fleet_roles import Host, connection_to, is_local
from .fleet_run import Role, agree_on_start
from .lab import ROOT, UNDERSTUDY, Json, Lab, LabError, flags, wait_for
from .load import Load
from .ordinary_rows import (DISK_GIGABYTES, INPUT_MB, OUTPUT_MB, PRIMARY_SENDS_MB, limit_card,
                            set_apart)
from .power_loss import refuse_writes, unmount
from .probe import Probe, fetch, is_primary, measure_hardware
from .scenario import temporary_lab
from .servers import Server, diod
from .slow_disk import ColdLab, inside
from .stages import METRICS_PORT, turn_on_metrics

COMMAND = [sys.executable, str(ROOT / "bench/breakdown")]
# Ordinary hardware, as multiples of the input, and of what the primary sends.
DISK_PER_INPUT, CARD_PER_NEED = 2.2, 1.3
BARE_SECONDS = 10
WARM_UP_SECONDS = 5
WATCHED = ("committed", "executed", "checkpoint", "ready", "role", "why")


def traffic(options: Namespace) -> Json:
    return {"preset": "hot", "connections": options.connections, "threads": 4, "detail": True,
            "requests": 25_000 * options.scale, "upload_mb": INPUT_MB * options.scale,
            "download_mb": OUTPUT_MB * options.scale, "seed": options.seed, "patience": 60,
            "warm_up": WARM_UP_SECONDS}


def note(out: Path, kind: str, **facts: Any) -> None:
    with (out / "events.jsonl").open("a") as events:
        print(json.dumps({"kind": kind, "time": time.time(), **facts}), file=events)


def most_mb_per_second(folder: Path) -> float:
    return write_together(folder, 3, 2**20, float("inf")).mb_per_second


def filled_diod(gibibytes: int, data: Path) -> Server:
    data.mkdir()
    for number in range(16 * gibibytes):
        (data / f"stored-{number}").write_bytes(os.urandom(2**26))
    return diod(data)


class LabRun:
    def __init__(self, lab: Lab, options: Namespace) -> None:
        self._lab, self._options, self._out = lab, options, options.out
        self._disks: ColdLab | None = None
        self._card_mb = 0.0

    def equip(self, server: Server) -> None:
        options, lab = self._options, self._lab
        if options.hardware != "shared":
            self._disks = ColdLab(lab, server, max(4, round(DISK_GIGABYTES * options.scale))
                                  + 4 * options.stored)
        if not self._disks:
            disk_mb = most_mb_per_second(lab.folder) / WRITERS
        elif options.hardware == "spare":
            disk_mb = most_mb_per_second(inside(lab, self._disks.disks["a"].point))
        else:
            disk_mb = options.disk * INPUT_MB * options.scale
            for disk in self._disks.disks.values():
                disk.set_bandwidth(disk_mb)
            self._card_mb = options.card * PRIMARY_SENDS_MB * options.scale
        turn_on_metrics(lab)
        if options.apart:
            set_apart(lab, options.apart)
        found = lab.run(*COMMAND, "hardware", lab.machine("a").state_folder,
                        lab.machine("b").address.partition(":")[0], on="a").stdout
        # Beside a bare server's, a request goes from the gateway to the primary, and to a backup.
        note(self._out, "hardware", **json.loads(found), disk_mb=disk_mb, card_mb=self._card_mb,
             more_trips=2)
        for node in lab.nodes():
            self._attend(node.name)

    def crash_and_return(self, wipe: bool) -> None:
        lab, primary = self._lab, self._lab.primary()
        note(self._out, "crash", machine=primary)
        lab.crash(primary)
        back = time.time() + self._options.down
        time.sleep(AFTERMATH_SECONDS)
        self.note_takeovers()
        if wipe:
            (self._disks or lab).wipe(primary)
        sleep_until(back)
        note(self._out, "start", machine=primary, wiped=wipe)
        lab.start(primary)
        self._attend(primary)
        lab.wait_ready(self._options.patience)
        time.sleep(3)

    def crashes(self) -> None:
        time.sleep(self._options.seconds)
        with suppress(LabError):  # The table shows a rejoin that did not end.
            for left in reversed(range(self._options.crashes)):
                self.crash_and_return(wipe=left == 0)

    def power_losses(self) -> None:
        for seconds in self._options.after:
            self._watch(seconds)
            self._lose_power()
            self._watch(self._options.patience, lambda replica: replica["ready"])
            self.note_takeovers()

    def _lose_power(self) -> None:
        assert self._disks
        lab, disks = self._lab, self._disks.disks
        root = inside(lab, Path("/"))
        note(self._out, "power loss")
        back = time.time() + self._options.down
        lab.crash(*disks)
        for disk in disks.values():
            refuse_writes(root, disk.point)
        for disk in disks.values():
            unmount(lab, disk.point)
            disk.release_image()
            disk.mount()
        sleep_until(back)
        self._look()
        note(self._out, "power back")
        for name in lab.start(*disks):
            self._attend(name)

    def _watch(self, seconds: float, enough: Callable[[Json], object] = lambda _: False) -> None:
        """Several looks are under way at once, since `status` waits for a primary."""
        end, looks = time.time() + seconds, []
        with ThreadPoolExecutor(8) as pool:
            while time.time() < end:
                looks.append(pool.submit(self._look))
                time.sleep(0.2)
                if any(look.done() and all(map(enough, look.result())) for look in looks):
                    return

    def _look(self) -> list[Json]:
        replicas = list(self._lab.group()["replicas"])
        note(self._out, "status", replicas={
            each["name"]: {key: each[key] for key in WATCHED if key in each} for each in replicas})
        return replicas

    def note_takeovers(self) -> None:
        note(self._out, "takeovers",
             **json.loads(self._lab.understudy("history", "--json").stdout))

    def _attend(self, name: str) -> None:
        node = self._lab.machine(name)
        if node.kind == "replica":
            limit_card(self._lab, name, self._card_mb)
        self._lab.spawn(*COMMAND, "probe", node.pid or 0,
                        node.state_folder if node.kind == "replica" else "/dev",
                        self._out / f"{name}.probe", on=name)


def run_bare(options: Namespace) -> None:
    with temporary_lab(diod, bare=True) as (lab, server), \
            Load(lab, server, **traffic(options)) as load:
        time.sleep(min(BARE_SECONDS, options.seconds))
        (options.out / "bare.json").write_text(json.dumps(load.finish()))


def run_in_lab(options: Namespace, faults: Callable[[LabRun], None]) -> None:
    out = options.out
    with temporary_lab(partial(filled_diod, options.stored), options.program or UNDERSTUDY,
                       set=options.set, timeout=600) as (lab, server):
        run = LabRun(lab, options)
        run.equip(server)
        with Load(lab, server, **traffic(options)) as load:
            note(out, "steady")
            faults(run)
            note(out, "end")
            (out / "load.json").write_text(json.dumps(load.finish()))
        for log in lab.folder.glob("*.log"):
            shutil.copy(log, out)
        run.note_takeovers()


class MachineRun:
    """One machine's part. All follow one timetable, and a primary crashes itself."""

    def __init__(self, options: Namespace) -> None:
        self._options, self._out = options, options.out
        self._fleet = Fleet(options.replicas, [options.client], groups=1)
        self._address = next(filter(is_local, [*options.replicas, options.client]))
        Host.configure(options.work, options.bundle, self._fleet, "diod", options.set)
        config = options.work / "fleet.toml"
        text = re.sub(r'(?m)^address = .*$', rf"\g<0>\nmetrics = {METRICS_PORT}",
                      config.read_text())
        config.write_text(text.replace('" },', f'", metrics = {METRICS_PORT} }},'))
        self._host = Host(options.work)
        self._name = (*self._fleet.replicas_on(self._address), "g1")[0]
        self._state = options.state / self._name
        self._state.mkdir(parents=True)
        self._out.mkdir(parents=True, exist_ok=True)

    def run(self) -> None:
        options = self._options
        if self._address == options.replicas[1]:
            note(self._out, "hardware", **measure_hardware(self._state, options.replicas[2]),
                 disk_mb=options.disk_mb, card_mb=options.card_mb, more_trips=1)
        at = agree_on_start(self._fleet, self._address)
        sleep_until(at)
        self._run_bare(at + options.settle + BARE_SECONDS)
        steady = at + 2 * options.settle + BARE_SECONDS
        crashes = [steady + options.seconds + turn * (options.down + options.patience)
                   for turn in range(options.crashes + 1)]
        end = crashes.pop()
        node = Role(self._run_node)
        try:
            if self._address == options.client:
                self._offer_load(steady, crashes, end)
            else:
                for crash in crashes:
                    self._crash_if_primary(node, crash, wipe=crash == crashes[-1])
                sleep_until(end + options.settle)
        finally:
            node.crash()

    def _generate(self, address: str, result: str, seconds: float) -> subprocess.Popen[bytes]:
        server = self._host.server
        wait_for(lambda: connection_to((address, server.port), self._address), "the server").close()
        return subprocess.Popen(
            ["understudy-load", "9p", address, *flags(
                **traffic(self._options), export=server.data, source=self._address, interval=0.2,
                seconds=seconds, connect_window=64 if not seconds else 4,
                result=self._out / result)],
            env=self._host.environment, stdout=(self._out / f"{result}.txt").open("w"))

    def _run_bare(self, until: float) -> None:
        first = self._options.replicas[0]
        if self._address == first:
            with subprocess.Popen(self._host.server.command, env=self._host.environment) as server:
                sleep_until(until)
                server.kill()
            for folder in self._host.server.data.iterdir():
                shutil.rmtree(folder)
        elif self._address == self._options.client:
            self._generate(first, "bare.json", BARE_SECONDS).wait()
        sleep_until(until)

    def _run_node(self) -> None:
        words = (["gateway"] if self._address == self._options.client else
                 ["replica", "--state", str(self._state)])
        with (self._out / f"{self._name}.log").open("a") as log:
            node = subprocess.Popen(self._host.understudy(*words, "--name", self._name),
                                    env=self._host.environment, stdout=log, stderr=log)
        Probe(node.pid, self._state, self._out / f"{self._name}.probe").run()

    def _offer_load(self, steady: float, crashes: list[float], end: float) -> None:
        host = self._host
        host.ip("route replace unreachable 198.18.0.0/15")
        time.sleep(3)
        subprocess.run(host.understudy("init"), env=host.environment, check=True)
        load = self._generate(self._fleet.addresses()[0], "load.json", 0)
        sleep_until(steady)
        note(self._out, "steady")
        for moment in (*crashes, end):  # A wiped disk forgets its takeovers.
            sleep_until(moment - 3)
            history = subprocess.check_output(host.understudy("history", "--json"),
                                              env=host.environment)
            note(self._out, "takeovers", **json.loads(history))
        sleep_until(end)
        note(self._out, "end")
        load.terminate()
        load.wait()

    def _crash_if_primary(self, node: Role, at: float, wipe: bool) -> None:
        sleep_until(at - 1)
        if not is_primary(fetch("/metrics")):
            return
        sleep_until(at)
        note(self._out, "crash", machine=self._name)
        with packets_lost(self._host, [self._address]):
            node.crash()
            if wipe:
                shutil.rmtree(self._state)
                self._state.mkdir()
            sleep_until(at + self._options.down)
        note(self._out, "start", machine=self._name, wiped=wipe)
        node.start()
