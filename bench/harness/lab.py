"""`understudy lab` from Python."""

from __future__ import annotations

import json
import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from .usage import family_of

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("UNDERSTUDY_BUILD", ROOT / "build")).resolve()
UNDERSTUDY = BUILD / "understudy"

Json = dict[str, Any]
Word = str | int | float | Path
Value = TypeVar("Value")

# A socket keeps the network namespace in which it was made, whoever holds it later.
SOCKET_MAKER = """
import socket
channel = socket.socket(fileno=0)
while family := channel.recv(1):
    with socket.socket(family[0]) as made:
        socket.send_fds(channel, [b"s"], [made.fileno()])
"""


class LabError(Exception):
    """A command failed, or something did not happen in time."""


def wait_for(condition: Callable[[], Value | None], what: str, timeout: float = 30) -> Value:
    """Polls until `condition` returns something true, and returns that."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise LabError(f"waited {timeout} s for {what}")
        time.sleep(0.02)
    return value


def socket_family(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def with_port(address: str, port: int) -> str:
    return f"[{address}]:{port}" if ":" in address else f"{address}:{port}"


def flags(**options: Any) -> list[str]:
    """Spells `client_mtu=1280, bare=True, data=[a, b]` as command-line options."""
    words = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        for item in value if isinstance(value, (list, tuple)) else [value]:
            if item is True:
                words.append(flag)
            elif item is not None and item is not False:
                words += [flag, str(item)]
    return words


def distinct_lines(log: Path) -> list[str]:
    return list(dict.fromkeys(log.read_text(errors="replace").splitlines()))


@dataclass(frozen=True)
class Machine:
    """One of a lab's machines, as it was when asked for."""

    name: str
    kind: str
    group: str
    address: str
    state: str
    pid: int | None
    log: Path
    state_folder: Path

    def processes(self) -> list[int]:
        """The node's process, then its descendants: the runtime and the server."""
        return family_of(self.pid) if self.pid else []


class Lab:
    """A lab in its own folder. It goes down with this process at the latest.

    Methods that take machines accept names, "primary" and "backup", have the command's default,
    and return the names that they acted on.
    """

    def __init__(self, folder: Path, program: Path = UNDERSTUDY) -> None:
        self.folder = folder
        self.program = program
        self.config = folder / "understudy.toml"
        self.environment = {**os.environ, "UNDERSTUDY_LAB": str(folder)}
        self.addresses: list[str] = []
        self.bare = False
        self._children: list[subprocess.Popen[Any]] = []
        self._socket_maker: socket.socket | None = None

    def __enter__(self) -> Lab:
        return self

    def __exit__(self, *_: object) -> None:
        self.down()

    def up(self, server: Sequence[Word], **options: Any) -> Lab:
        """Takes the options of `lab up`, such as `gateways=2, data=[folder], set=['user="x"']`."""
        self.command("up", *flags(owner=os.getpid(), **options), "--", *server)
        self.bare = bool(options.get("bare"))
        self.addresses = [group["virtual_address"] for group in self._layout()["groups"]]
        return self

    def down(self) -> None:
        if self._socket_maker:
            self._socket_maker.close()
        self.command("down")
        for child in self._children:
            child.kill()
            child.wait()

    def command(self, *words: Word) -> str:
        """Runs `understudy lab WORDS`, and returns its output."""
        done = subprocess.run([str(self.program), "lab", *map(str, words)], env=self.environment,
                              capture_output=True, text=True, stdin=subprocess.DEVNULL)
        if done.returncode != 0:
            raise LabError(f"lab {words[0]}: {done.stderr.strip()}")
        return done.stdout

    @property
    def address(self) -> str:
        """The first group's virtual address."""
        return self.addresses[0]

    def status(self) -> Json:
        return dict(json.loads(self.command("status", "--json")))

    def group(self, index: int = 0) -> Json:
        return dict(self.status()["groups"][index])

    def led_group(self, index: int = 0) -> Json:
        """Waits until it has one primary, and no election is under way."""
        def once_led() -> Json | None:
            group = self.group(index)
            leaders = [each["name"] for each in group["replicas"]
                       if each["role"] in ("primary", "candidate")]
            return group if leaders == [group["primary"]] else None

        return wait_for(once_led, "a primary")

    def primary(self, group: int = 0) -> str:
        """Waits for the group to have one."""
        return str(wait_for(lambda: self.group(group).get("primary"), "a primary"))

    def backups(self, group: int = 0) -> list[str]:
        return [each["name"] for each in self.led_group(group)["replicas"]
                if each["role"] == "backup"]

    def machines(self) -> list[Machine]:
        return [
            Machine(each["name"], each["kind"], each["group"], each["address"], each["state"],
                    each["pid"], Path(each["log"]), Path(each["state_folder"]))
            for each in self._layout()["machines"]
        ]

    def nodes(self) -> list[Machine]:
        """The machines that now run a gateway, a replica or a bare server."""
        return [machine for machine in self.machines() if machine.pid]

    def machine(self, name: str) -> Machine:
        return {machine.name: machine for machine in self.machines()}[name]

    def logs(self, lines: int = 40) -> str:
        """The end of every node's log."""
        return "\n".join(
            "\n".join([f"--- {log.relative_to(self.folder)}", *distinct_lines(log)[-lines:]])
            for log in sorted([*self.folder.glob("*.log"), *self.folder.glob("*/.machine/*.log")])
            if log.stat().st_size
        )

    def wait_ready(self, timeout: int = 60) -> None:
        """Waits for every group to have a primary, and every running replica to be ready."""
        self.command("wait", "--timeout", timeout)

    def crash(self, *machines: str) -> list[str]:
        return self._act("crash", *machines)

    def stop(self, *machines: str) -> list[str]:
        return self._act("stop", *machines)

    def wipe(self, *machines: str) -> list[str]:
        return self._act("wipe", *machines)

    def pause(self, *machines: str) -> list[str]:
        return self._act("pause", *machines)

    def resume(self, *machines: str) -> list[str]:
        return self._act("resume", *machines)

    def start(self, *machines: str, env: Sequence[str] = (),
              program: Path | None = None) -> list[str]:
        return self._act("start", *machines, *flags(env=list(env), program=program))

    def cut(self, *machines: str, source: str | None = None, to: str | None = None) -> list[str]:
        """Cuts machines off, or with `source` and `to` one direction of a link."""
        return self._act("cut", *machines, *flags(**{"from": source, "to": to}))

    def shape(self, *machines: str, source: str | None = None, to: str | None = None,
              delay_ms: float = 0, loss_percent: float = 0) -> list[str]:
        """Adds delay and loss, each way for whole machines."""
        return self._act("shape", *machines,
                         *flags(**{"from": source, "to": to}, delay=delay_ms, loss=loss_percent))

    def heal(self, *machines: str, source: str | None = None, to: str | None = None) -> list[str]:
        return self._act("heal", *machines, *flags(**{"from": source, "to": to}))

    def route(self, *gateways: str, standby: str | None = None) -> list[str]:
        return self._act("route", *gateways, *flags(standby=standby))

    def run(self, *command: Word, on: str = "client", check: bool = True, timeout: float = 60,
            text: bool = True, **options: Any) -> subprocess.CompletedProcess[Any]:
        """Runs a command on a machine, and captures its output."""
        done = subprocess.run(self._exec(on, command), env=self.environment, capture_output=True,
                              text=text, timeout=timeout, **options)
        if check and done.returncode != 0:
            raise LabError(f"{command[0]} exited with {done.returncode}: {done.stderr}")
        return done

    def spawn(self, *command: Word, on: str = "client", **options: Any) -> subprocess.Popen[Any]:
        """Starts a command on a machine. It ends with the lab."""
        child = subprocess.Popen(self._exec(on, command), env=self.environment, **options)
        self._children.append(child)
        return child

    def understudy(self, verb: str, *words: Word,
                   **options: Any) -> subprocess.CompletedProcess[Any]:
        """Runs an operator's command, with --config, where no cut hides a node."""
        return self.run(self.program, *verb.split(), "--config", self.config, *words, on="router",
                        **options)

    def client_socket(self) -> socket.socket:
        """An unconnected TCP socket of the client machine."""
        if not self._socket_maker:
            self._socket_maker, theirs = socket.socketpair()
            with theirs:
                self.spawn(sys.executable, "-c", SOCKET_MAKER, stdin=theirs)
        self._socket_maker.send(bytes([socket_family(self.address)]))
        return socket.socket(fileno=socket.recv_fds(self._socket_maker, 1, 1)[1][0])

    def connect(self, port: int, group: int = 0, timeout: float = 10) -> socket.socket:
        """A connection from the client machine to the group's server."""
        connection = self.client_socket()
        connection.settimeout(timeout)
        try:
            connection.connect((self.addresses[group], port))
        except OSError:
            connection.close()
            raise
        return connection

    def _layout(self) -> Json:
        return dict(json.loads(self.command("machines", "--json")))

    def _act(self, *words: str) -> list[str]:
        return [line.split()[-1] for line in self.command(*words).splitlines()]

    def _exec(self, machine: str, command: Sequence[Word]) -> list[str]:
        return [str(self.program), "lab", "exec", "--on", machine, "--", *map(str, command)]
