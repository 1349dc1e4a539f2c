"""The rows of bench/table about work on a whole share: `init`, `export` and `prefill`."""

from __future__ import annotations

import os
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from .lab import Lab, wait_for
from .load import plant
from .measure import Bench, Line
from .scenario import pause_caused_by
from .servers import Server, diod


def timed(work: Callable[[], object]) -> float:
    start = time.monotonic()
    work()
    return time.monotonic() - start


def write_files(folder: Path, count: int, size: int) -> None:
    folder.mkdir()
    for number in range(count):
        Path(f"{folder}/file-{number}").write_bytes(os.urandom(size))


def write_deep_trees(folder: Path) -> None:
    folder.mkdir()
    for tree in range(50):
        for depth in range(500):
            write_files(Path(f"{folder}/{tree}{'/d' * depth}"), 1, 100)


def init_and_export(bench: Bench, files: str, write: Callable[[Path], None]) -> Iterator[Line]:
    """Nothing is removed meanwhile: ext4 without a journal is then slow to make files."""
    parent = os.environ.get("TMPDIR", "/var/tmp")
    with tempfile.TemporaryDirectory(prefix="understudy-", dir=parent) as name:
        data = Path(name, "data")
        write(data)
        subprocess.run(["sync", "-f", data], check=True)
        plain = timed(lambda: subprocess.run(["sh", "-ec", "cp -a data copy; sync -f copy"],
                                             cwd=name, check=True))
        with Lab(Path(name, "lab"), bench.program) as lab:
            init = timed(lambda: lab.up(diod(data).command, data=data, timeout=3600))
            export = timed(lambda: lab.understudy("export", Path(name, "export"), timeout=3600))
    for what, seconds in ("`init`, until three replicas are ready", init), ("`export`", export):
        yield Line(f"{what}, of {files}", f"{seconds:.1f} s; `cp -a` {plain:.1f}",
                   "1.5× `cp -a`", seconds <= 1.5 * plain)


def million_files(bench: Bench) -> Iterator[Line]:
    return init_and_export(bench, "a million files", lambda data: plant(data, "walk"))


def large_files(bench: Bench) -> Iterator[Line]:
    return init_and_export(bench, "four files of 512 MiB",
                           lambda data: write_files(data, 4, 512 << 20))


def deep_trees(bench: Bench) -> Iterator[Line]:
    return init_and_export(bench, "50 trees that are 500 deep", write_deep_trees)


def huge_folder(bench: Bench) -> Iterator[Line]:
    return init_and_export(bench, "500,000 files in one folder",
                           lambda data: write_files(data, 500_000, 0))


def huge_file(bench: Bench) -> Iterator[Line]:
    """$TMPDIR needs 1 TB free, of which little is written. A sparse image will do."""
    with bench.lab(diod, set=['volume_limit="200GiB"']) as (lab, server), \
            bench.load(lab, server) as load:
        for command in "fallocate -l 100G", "truncate -s 1G", "fallocate -l 100G", "rm":
            seconds = 0.

            def run() -> None:
                nonlocal seconds
                seconds = timed(lambda: lab.understudy("exec", "--", *command.split(),
                                                       server.data / "huge", input=""))
                time.sleep(10 if command == "rm" else 1)  # Its blocks are freed afterwards.

            pause = pause_caused_by(load, run)
            yield Line(f"`{command}`, and the others' worst pause",
                       f"{seconds:.1f} s; {pause:.0f} ms", "100 ms", pause <= 100)
        load.finish().check()


def replace_by_spare(lab: Lab, name: str) -> None:
    old, new = lab.machine(name), lab.machine("spare1")
    lab.crash(name)
    text = lab.config.read_text().replace(f"{old.address}:", f"{new.address}:")
    lab.config.write_text(re.sub(f"['\"]{name}['\"]", f'"{new.name}"', text))
    for node in lab.nodes():
        assert node.pid
        os.kill(node.pid, signal.SIGHUP)
        wait_for(lambda: "reread" in node.log.read_text(), "the new configuration")
    lab.start(new.name)
    lab.wait_ready(600)


def replacement(bench: Bench) -> Iterator[Line]:
    for files in 1, 3000:
        def with_files(data: Path) -> Server:
            write_files(data, files, 1 << 20)
            return diod(data)

        with bench.lab(with_files, spares=1, timeout=600) as (lab, server), \
                bench.load(lab, server) as load:
            start = time.time()
            lab.understudy("prefill", "--state", lab.machine("spare1").state_folder, timeout=600)
            seconds = timed(lambda: replace_by_spare(lab, lab.backups()[0]))
            load.wait_until_flowing()
            pause = load.worst_pause_since(start)
            load.finish().check()
        yield Line(f"Time with two copies at a planned replacement, with {files:,} MiB more",
                   f"{seconds:.1f} s; worst pause {pause:.0f} ms", "10 s", seconds < 10)
