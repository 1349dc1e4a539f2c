"""The row of bench/table in which a folder moves between two groups that are in use."""

from __future__ import annotations

import re
import time
from collections.abc import Iterator

from .measure import Bench, Line
from .namespaces import describe, member, prepare_member
from .scenario import pause_caused_by
from .share_rows import BYSTANDER_MS

# A hundred files of 8 KB in each folder, and large ones that are four times as much in all.
PLANT = """
import os, sys
for number in range(int(sys.argv[1])):
    os.makedirs(str(number // 100), exist_ok=True)
    with open(f"{number // 100}/{number}", "wb") as file:
        file.write(os.urandom(8000 if number % 1000 else 32_000_000))
"""
CHECKSUM = "tar -c --sort=name . | md5sum"


def folder_move(bench: Bench) -> Iterator[Line]:
    files, sessions = round(20_000 * bench.scale), round(600 * bench.scale)
    with bench.lab(lambda data: prepare_member(member("smb", data)), groups=2) as (lab, server):
        def run_in(group: str, *command: str) -> str:
            return str(lab.understudy("exec", "--group", group, "--directory",
                                      server.data / "files/moving", "--", *command,
                                      timeout=3600).stdout)

        lab.config.with_name("namespace.toml").write_text(
            describe("smb", server.data, {"group1": ["moving"], "group2": []}))
        lab.understudy("namespace apply")
        run_in("group1", "/usr/bin/python3", "-c", PLANT, str(files))
        checksum, said = run_in("group1", "sh", "-c", CHECKSUM), []
        with bench.load(lab, server, connections=sessions, requests=5 * sessions,
                        sign=True) as load:
            usual = pause_caused_by(load, lambda: time.sleep(bench.warm_up))
            pause = pause_caused_by(load, lambda: said.append(lab.understudy(
                "namespace move", "moving", "--to", "group2", timeout=3600).stdout))
            load.finish().check(max_pause_ms=float("inf"))
        assert run_in("group2", "sh", "-c", CHECKSUM) == checksum
    first = re.findall(r"sent (.*)", said[0])[0]
    closed = re.findall(r"closed for (.*)\.", said[0])[0]
    yield Line(bench.titled(f"A folder of {files:,} files moves: its first pass; closed for"),
               f"{first}; {closed}")
    yield Line(f"… the worst pause of {sessions:,} signed sessions in other folders",
               f"{pause:.0f} ms, against {usual:.0f} before", f"{BYSTANDER_MS} ms",
               pause <= BYSTANDER_MS)
