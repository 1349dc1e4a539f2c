"""The two reference servers, as the tests and benchmarks run them."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path


@dataclass(frozen=True)
class Server:
    command: list[str]
    port: int
    protocol: str  # What the load generator speaks to it.
    data: Path
    access: dict[str, str] = field(default_factory=dict)  # More options for the generator.


def diod(data: Path, program: str = "diod") -> Server:
    command = [program, "-f", "-n", "-S", "-U", "root", "-l", "0.0.0.0:564", "-e", str(data)]
    return Server(command, 564, "9p", data)


def redis(data: Path, *settings: str, program: str = "redis-server") -> Server:
    """Without snapshots, unless `settings` (such as "--save", "1 1") ask for them."""
    command = [program, "--save", "", "--protected-mode", "no", "--maxclients", "40000",
               "--dir", str(data), *settings]
    return Server(command, 6379, "redis", data)


SERVERS: dict[str, Callable[[Path], Server]] = {"diod": diod, "redis": redis}
