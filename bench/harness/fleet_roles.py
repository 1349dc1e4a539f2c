"""What one machine of a fleet does. It needs only Python, the bundle and its own work folder."""

from __future__ import annotations

import dataclasses
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from argparse import Namespace
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .fleet_office import RUSH_SECONDS, office_commands
from .fleet_plan import MEAN_CONNECTIONS, Fleet, generators_for, share_out
from .lab import BUILD, LabError, flags, wait_for
from .namespaces import member, prepare_member
from .servers import Server, diod, redis
from .usage import cpu_seconds, family_of, machine_cpu_seconds, machine_troubles

OWN_PROGRAMS = ("understudy", "understudy-runtime", "understudy-folders", "understudy-load")
STOCK_PROGRAMS = ("diod", "diodcat", "redis-server", "redis-cli", "ip", "nft")
# These belong with the machine's own dynamic loader.
C_LIBRARY = re.compile(r"lib(c|m|dl|rt|pthread|resolv)\.so")


def make_bundle(bundle: Path) -> None:
    """Gathers the programs, their libraries and a key. An existing key is kept."""
    programs = [BUILD / name for name in OWN_PROGRAMS]
    for name in STOCK_PROGRAMS:
        found = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin")
        if not found:
            raise LabError(f"cannot find {name}; install diod, redis-server, iproute2, nftables")
        programs.append(Path(found))
    for folder in ("bin", "lib"):
        shutil.rmtree(bundle / folder, ignore_errors=True)
        (bundle / folder).mkdir(parents=True)
    for program in programs:
        shutil.copy(program, bundle / "bin")
        needed = subprocess.run(["ldd", program], capture_output=True, text=True).stdout
        for name, path in re.findall(r"(\S+) => (/\S+)", needed):
            if not C_LIBRARY.match(name):
                shutil.copy(path, bundle / "lib" / name)
    if not (bundle / "cluster.key").exists():
        subprocess.run([BUILD / "understudy", "keygen", bundle / "cluster.key"], check=True)


def is_local(address: str) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind((address, 0))
        except OSError:
            return False
    return True


def connection_to(place: tuple[str, int], source: str) -> socket.socket | None:
    try:
        return socket.create_connection(place, timeout=5, source_address=(source, 0))
    except OSError:
        return None


def load_commands(generator: Path, server: Server, addresses: list[str], client: int, clients: int,
                  options: Namespace, pools: int = 1, **more: Any) -> list[list[str]]:
    """The generators that client machine number `client` runs."""
    if server.protocol == "smb":
        return office_commands(generator, server, addresses, client, clients, options, **more)
    connections = options.connections or MEAN_CONNECTIONS * len(addresses)
    share = share_out(addresses, connections, options.skew, clients, options.spread, pools)[client]
    commands = []
    for turn, count in enumerate(generators_for(share)):
        groups_worth = count / MEAN_CONNECTIONS * options.intensity
        commands.append([
            str(generator), server.protocol,
            *(f"{address}={weight}" for address, weight in share.items()),
            *flags(export=server.data, connections=count, requests=6000 * groups_worth,
                   upload_mb=16 * groups_worth, download_mb=options.download_mb * groups_worth,
                   read_back=min(1, options.download_mb / 25), threads=options.threads,
                   seed=options.seed * 10_000 + client * 100 + turn, connect_window=8, warm_up=3,
                   patience=60, result=options.out / f"load-{client + 1}-{turn + 1}.json", **more)])
    return commands


class Host:
    """This machine, as `configure` left it."""

    def __init__(self, work: Path) -> None:
        if not (work / "fleet.json").exists():
            raise LabError(f"{work} has no fleet.json; run `fleet configure` on this machine")
        saved = json.loads((work / "fleet.json").read_text())
        self.work = work
        self.fleet = Fleet(**saved["fleet"])
        self.bundle = Path(saved["bundle"])
        self.environment = {**os.environ, "LD_LIBRARY_PATH": str(self.bundle / "lib"),
                            "PATH": f"{self.bundle / 'bin'}:{os.environ['PATH']}",
                            "UNDERSTUDY_CONFIG": str(work / "fleet.toml")}
        self.server = {
            "diod": diod(work / "share", str(self.bundle / "bin/diod")),
            "redis": redis(work / "share", program=str(self.bundle / "bin/redis-server")),
            "samba": member("smb", work / "share")}[saved["server"]]

    @classmethod
    def configure(cls, work: Path, bundle: Path, fleet: Fleet, server: str,
                  settings: list[str]) -> None:
        (work / "share").mkdir(parents=True, exist_ok=True)
        (work / "fleet.json").write_text(json.dumps(
            {"fleet": dataclasses.asdict(fleet), "bundle": str(bundle), "server": server}))
        # A copy of the bundle may have lost the key's mode.
        (work / "cluster.key").touch(mode=0o600)
        (work / "cluster.key").write_bytes((bundle / "cluster.key").read_bytes())
        libraries = f"environment = {{ LD_LIBRARY_PATH = {json.dumps(str(bundle / 'lib'))} }}"
        host = cls(work)
        (work / "fleet.toml").write_text(
            fleet.config("cluster.key", host.server, [libraries, *settings]))
        if server == "samba" and any(map(is_local, fleet.replica_hosts)):
            prepare_member(host.server, host.understudy(), host.environment)

    def understudy(self, *words: str) -> list[str]:
        return [str(self.bundle / "bin/understudy"), *words]

    def ip(self, *commands: str, inside: Sequence[str] = ()) -> None:
        subprocess.run([*inside, "ip", "-batch", "-"], input="\n".join(commands), text=True,
                       env=self.environment, check=True)

    def nft(self, rules: str) -> None:
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, env=self.environment, check=True)

    def client_number(self) -> int:
        for number, address in enumerate(self.fleet.client_hosts):
            if is_local(address):
                return number
        raise LabError("this machine has none of the addresses given to --clients")

    def replicas_here(self, address: str, state: Path) -> list[str]:
        if self.fleet.replace_after:
            return [each.stem for each in state.glob(".machine/*.seat")]
        return self.fleet.replicas_on(address)

    def run_machine(self, state: Path, out: Path) -> int:
        """Its replicas outlive it, and keep their logs beside their folders."""
        name = self.fleet.machine_at(next(filter(is_local, self.fleet.replica_hosts)))
        return self.supervise("replica", {name: self.understudy(
            "machine", "--name", name, "--state", str(state))}, out)

    def run_replicas(self, state: Path, out: Path) -> int:
        if self.fleet.replace_after:
            return self.run_machine(state, out)
        commands = {
            replica.name: self.understudy("replica", "--name", replica.name,
                                          "--state", str(state / replica.name))
            for group in range(self.fleet.groups) for replica in self.fleet.replicas(group)
            if is_local(replica.host)}
        if not commands:
            raise LabError("the configuration puts no replica on this machine")
        return self.supervise("replica", commands, out)

    def run_gateway(self, out: Path) -> int:
        name = f"g{self.client_number() + 1}"
        return self.supervise("gateway", {name: self.understudy("gateway", "--name", name)}, out)

    def run_load(self, options: Namespace, seconds: float) -> int:
        client, pools = self.client_number(), self.fleet.pools
        source = self.fleet.client_hosts[client]
        for address in self.fleet.addresses()[client % pools::pools]:
            wait_for(lambda: connection_to((address, self.server.port), source),
                     f"{address} to serve", timeout=300).close()
        commands = load_commands(
            self.bundle / "bin/understudy-load", self.server, self.fleet.addresses(), client,
            len(self.fleet.client_hosts), options, pools, source=source, seconds=seconds)
        named = {f"load-{client + 1}-{turn}": words for turn, words in enumerate(commands, 1)}
        code = self.supervise("generator", named, options.out)
        for name in named:
            print(*(options.out / f"{name}.log").read_text().splitlines()[-2:], sep="\n")
        return code

    def run_rush(self, options: Namespace) -> int:
        client = self.client_number()
        commands = office_commands(
            self.bundle / "bin/understudy-load", self.server, self.fleet.addresses(), client,
            len(self.fleet.client_hosts), options, rush=True,
            source=self.fleet.client_hosts[client], seconds=RUSH_SECONDS)
        named = {f"rush-{client + 1}-{turn}": words for turn, words in enumerate(commands, 1)}
        return self.supervise("rush", named, options.out)

    def supervise(self, role: str, commands: dict[str, list[str]], out: Path) -> int:
        """Runs the commands to their end, passing on SIGTERM and recording their use of CPU."""
        out.mkdir(parents=True, exist_ok=True)
        children = []
        for name, command in commands.items():
            with open(out / f"{name}.log", "a") as log:
                children.append(subprocess.Popen(command, env=self.environment, stdout=log,
                                                 stderr=log, stdin=subprocess.DEVNULL))

        def terminate(*_: object) -> None:
            for child in children:
                child.terminate()

        signal.signal(signal.SIGTERM, terminate)
        first_name = next(iter(commands))
        with open(out / f"usage-{first_name}-{time.time():.0f}.jsonl", "w") as usage:
            while running := [child.pid for child in children if child.poll() is None]:
                used = {f"the {role}s of a machine": cpu_seconds(
                            pid for child in running for pid in family_of(child)),
                        f"a whole {role} machine": machine_cpu_seconds()}
                print(json.dumps({"time": round(time.time(), 2), "cpu_seconds": used,
                                  "troubles": machine_troubles()}), file=usage, flush=True)
                time.sleep(1)
        return 1 if any(child.returncode for child in children) else 0
