"""Starts a lab and the recorders, and injects a seed's faults one after another."""

import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path

# These fill KINDS, in an order on which the seeds depend.
from . import disk_faults, faults, operations  # noqa: F401
from . import aftermath, backlogs, membership, pressure, restarts, services  # noqa: F401
from . import cold, data_path, deaths, mapped_server, outbound, upgrades  # noqa: F401
from . import close_calls, log_devices, narrow, pool_faults, rejoins, rest, seats  # noqa: F401
from .check import RETURN_SECONDS
from .disks import Disks
from .postgres_server import postgres
from .records import FAULTS, LOAD, LOAD_PACKETS, Journal
from .repository import (GENERATOR, NO_IO_THREADS, ROOT, SERVERS, UNDERSTUDY, Lab, LabError,
                         Server, flags, ganesha, limit_card, plant, samba, wait_for, with_port)
from .scene import KINDS, SETS, Scene, replicas_of

LOAD_MACHINE, PLAIN_MACHINE, NEIGHBOUR_MACHINE = "spare1", "spare2", "spare3"
PLAIN_TCP = [f"net.ipv4.tcp_{option}=0" for option in ("timestamps", "sack", "window_scaling")]
ARCHIVE_FILES = 10_000  # 370 MB.
FORKING = ["--save", "1 1", "--appendonly", "yes", "--auto-aof-rewrite-min-size", "8mb"]


@dataclass(frozen=True)
class Plan:
    """The options of `run`, whose --help explains them."""

    protocol: str
    seed: int = 1
    faults: int | None = None
    skip: int = 0
    kinds: list | None = None
    load: int = 200
    preset: str = "mean"
    read_back: float | None = None
    log_size: str = "64MiB"
    plain_clients: bool = False
    neighbour: bool = False
    forking: bool = False
    host_disks: bool = False
    volatile_disks: bool = False
    disk_mb: float = 0
    card_mb: float = 0
    ipv6: bool = False
    pools: bool = False
    other_build: Path | None = None
    earlier_build: Path | None = None
    capture_load: bool = False

    @property
    def named_kinds(self):
        return [kind for name in self.kinds or ["first"] for kind in SETS.get(name, [name])]

    @property
    def builds(self):
        """Most starts move a node on, and some move it back."""
        return [self.earlier_build, UNDERSTUDY, UNDERSTUDY] if self.earlier_build else []

    @property
    def ends_connections(self):
        return bool(set(self.named_kinds) & {*SETS["ending"], *SETS["fatal"], *SETS["moving"]})


class Clients:
    """A recorder on one of the lab's machines, and the faults as they concern its clients."""

    def __init__(self, lab, plan, server, folder, machine="client", group=0):
        folder.mkdir(exist_ok=True)
        self.folder, self._group, self._journal = folder, group, Journal(folder / FAULTS)
        self.answered_until = 0
        self._process = lab.spawn(
            "env", f"PYTHONPATH={ROOT}", sys.executable, "-m", "tests.audit", "record",
            plan.protocol, lab.addresses[group], server.port, folder,
            *flags(export=access(server)["export"], seed=plan.seed, progress=True,
                   reconnect=plan.ends_connections), on=machine, stdout=subprocess.PIPE)
        threading.Thread(target=self._follow, daemon=True).start()

    def note(self, fault):
        """Another group's outage is no excuse for this one's, unless it took the gateways too."""
        if self._group and not fault.get("all_groups"):
            fault = {key: fault[key] for key in ("kind", "start", "end", "steps", "load")}
        self._journal.write(**fault)
        self._journal.flush()

    def finish(self):
        self._process.terminate()
        self._process.wait()

    def _follow(self):
        for line in self._process.stdout:
            self.answered_until = json.loads(line)["answered_until"]


def access(server):
    return {"export": server.data, **server.access}


def samba_with_guests(data):
    server = samba(data, f"{NO_IO_THREADS}\nguest ok = yes\ncreate mask = 0666")
    (data / "share").chmod(0o777)
    return server


def mapped(data):
    source = Path(mapped_server.__file__).read_text()
    return Server(["/usr/bin/python3", "-c", source], mapped_server.PORT, "", data)


def start_recorders(lab, plan, server, folder):
    recorders = [Clients(lab, plan, server, folder)]
    if plan.plain_clients:
        lab.run("sysctl", *PLAIN_TCP, on=PLAIN_MACHINE)
        recorders.append(Clients(lab, plan, server, folder / "plain", PLAIN_MACHINE))
    if plan.neighbour:
        recorders.append(Clients(lab, plan, server, folder / "neighbour", NEIGHBOUR_MACHINE, 1))
    return recorders


def deal(kinds, plan):
    """Shuffles all kinds, again and again, so that each comes up equally often."""
    dealt, dealer = [], random.Random(plan.seed)
    end = plan.skip + (len(kinds) if plan.faults is None else plan.faults)
    while len(dealt) < end:
        dealt += dealer.sample(kinds, len(kinds))
    return list(enumerate(dealt))[plan.skip:end]


def possible_kinds(plan):
    of_disks = ["stick_disk", "fill_disk", *SETS["fifth"], *SETS["logs"]]
    lacking = dict.fromkeys(of_disks * plan.host_disks, "disks of its own")
    if not faults.FAKETIME:
        lacking["jump_clock"] = "libfaketime"
    if plan.preset != "cold" or plan.host_disks:
        lacking.update(dict.fromkeys(SETS["cold"], "--preset cold, and disks of its own"))
    if plan.load or plan.plain_clients or plan.neighbour:
        lacking |= dict.fromkeys(SETS["resting"], "--load 0, and no more clients")
    if not (plan.disk_mb and plan.card_mb) or plan.host_disks:
        lacking |= dict.fromkeys(SETS["narrow"], "--disk-mb, --card-mb, and disks of its own")
    if not plan.pools:
        lacking |= dict.fromkeys(SETS["pools"], "--pools")
    if not plan.other_build:
        lacking |= dict.fromkeys(["upgrade_and_back", *SETS["moving"]], "--other-build")
    for kind in lacking.keys() & plan.named_kinds:
        print(f"Leaving out {kind}, which needs {lacking[kind]}")
    return [kind for kind in plan.named_kinds if kind not in lacking]


def move_to_own_disks(lab, plan, folder):
    disks = Disks(lab, folder, plan.volatile_disks, plan.preset == "cold", plan.disk_mb)
    names = replicas_of(lab)
    lab.crash(*names)
    for name in [*names, operations.REPLACEMENT]:
        disks.adopt(name)
    lab.start(*names[:1], program=UNDERSTUDY)
    lab.start(*names[1:], program=plan.earlier_build)
    lab.wait_ready()
    return disks


def start_load(lab, plan, server, folder):
    log = folder / "load.log"
    with open(log, "w") as output:
        process = lab.spawn(
            GENERATOR, server.protocol, with_port(lab.address, server.port),
            *flags(**access(server), preset=plan.preset, connections=plan.load, seconds=0,
                   archive_files=ARCHIVE_FILES if plan.preset == "cold" else None,
                   connect_window=max(4, plan.load // 100),
                   read_back=plan.read_back, seed=plan.seed, interval=0.1, result=folder / LOAD),
            on=LOAD_MACHINE, stdout=output, stderr=output)
    wait_for(lambda: "measuring" in log.read_text(), "the background load to connect", 120)
    return process


def capture_load(lab, folder):
    return lab.spawn("tcpdump", "-i", "eth0", "-s", 128, "-B", 65536, "-Z", "root",
                     "-w", folder / LOAD_PACKETS, "tcp", on=LOAD_MACHINE, stderr=subprocess.DEVNULL)


def divergences(lab):
    """From the logs, since a replica's own count does not outlast a crash."""
    return {f"{log.stem}: {line}" for log in lab.folder.glob("*.log")
            for line in log.read_text(errors="replace").splitlines() if "server diverged" in line}


def inject(kind, scene, background):
    """Returns whether the group came back to full health."""
    known = divergences(scene.lab)
    try:
        KINDS[kind](scene)
        scene.repair()
        scene.wait_until_answered()
        if background and background.poll() is not None:
            raise LabError("the background load has ended: see load.log")
    except (LabError, OSError, subprocess.TimeoutExpired) as error:
        scene.record["error"] = str(error)
        scene.record["status"] = scene.lab.status()
    scene.record.update(end=time.time(), epoch=scene.lab.group()["epoch"],
                        divergences=sorted(divergences(scene.lab) - known))
    return "error" not in scene.record


def inject_all(lab, plan, server, disks, recorders, background):
    def wait_until_answered():
        now = time.time()
        wait_for(lambda: all(each.answered_until > now for each in recorders),
                 "all clients to be answered", RETURN_SECONDS)

    wait_until_answered()
    for number, kind in deal(possible_kinds(plan), plan):
        chance = random.Random(f"{plan.seed} {number}")
        time.sleep(chance.uniform(0.1, 0.5))
        scene = Scene(kind, lab, disks, chance, wait_until_answered, server, plan.other_build,
                      plan.card_mb, plan.builds)
        try:
            healthy = inject(kind, scene, background)
        finally:  # The checker must know of an outage, also if the run ends in it.
            for recorder in recorders:
                recorder.note({"end": time.time(), "load": round(os.getloadavg()[0]),
                               **scene.record})
        if not healthy:
            break


def run(plan, folder):
    """Returns the folder of each recording."""
    if plan.forking and plan.protocol != "redis":
        raise SystemExit("--forking needs redis")
    if plan.load and (plan.ends_connections or plan.protocol in ("postgres", "mapped")):
        raise SystemExit("add --load 0: that load connects only once, and not to every server")
    (folder / "data").mkdir(parents=True)
    server = {**SERVERS, "postgres": postgres, "mapped": mapped, "samba": samba_with_guests,
              "ganesha": ganesha}[plan.protocol](folder / "data")
    if plan.preset == "cold":
        plant(server.data, plan.preset, archive_files=ARCHIVE_FILES)
    with Lab(folder / "lab") as lab:
        # diod takes an IPv6 address only by its name.
        command = [word.replace("0.0.0.0", "server") if plan.ipv6 else word
                   for word in server.command]
        lab.up(command + FORKING * plan.forking, data=[server.data], spares=6,
               gateways=2 + 2 * plan.pools, pools=1 + plan.pools,
               groups=1 + plan.neighbour, ipv6=plan.ipv6, program=plan.earlier_build,
               set=[f'log_size = "{plan.log_size}"', 'scrub_interval = "10s"',
                    *['user = "postgres"'] * (plan.protocol == "postgres")])
        disks = None if plan.host_disks else move_to_own_disks(lab, plan, folder / "disks")
        for name in replicas_of(lab):
            limit_card(lab, name, plan.card_mb)
        if any(kind.startswith("fragment") for kind in plan.named_kinds):
            for machine in ("client", LOAD_MACHINE, PLAIN_MACHINE):
                lab.run("sysctl", "net.ipv4.ip_no_pmtu_disc=1", on=machine)
        background = start_load(lab, plan, server, folder) if plan.load else None
        capture = capture_load(lab, folder) if plan.capture_load else None
        recorders = start_recorders(lab, plan, server, folder)
        try:
            inject_all(lab, plan, server, disks, recorders, background)
        finally:
            for recorder in recorders:
                recorder.finish()
            for process in filter(None, (background, capture)):
                process.terminate()
                process.wait()
            for log in lab.folder.glob("*.log"):
                if log.stat().st_size:
                    shutil.copy(log, folder)
    return [recorder.folder for recorder in recorders]
