"""The row of bench/table about a long computation: a join in PostgreSQL's memory."""

from __future__ import annotations

import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .lab import Lab, wait_for
from .measure import Bench, Line
from .servers import Server

CONNECTION = "host=server user=postgres dbname=postgres options=-cjit=off"
ROWS = 6000
JOIN = (f"SELECT count(*) FROM generate_series(1, {ROWS}) a, generate_series(1, {ROWS}) b "
        "WHERE a % 10 + b % 10 = 9;")


def postgresql(data: Path) -> Server:
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    data.mkdir(exist_ok=True)
    data.parent.chmod(0o755)
    shutil.chown(data, "postgres")
    subprocess.run([programs / "initdb", "--no-sync", "-A", "trust", data], user="postgres",
                   cwd="/", check=True, capture_output=True)
    with (data / "pg_hba.conf").open("a") as rules:
        rules.write("host all all all trust\n")
    as_postgres = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]
    return Server([*as_postgres, str(programs / "postgres"), "-D", str(data), "-h", "*"], 5432, "",
                  data)


class Session:
    def __init__(self, lab: Lab) -> None:
        self.psql = lab.spawn("psql", "-XqAt", CONNECTION, text=True, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE)
        self.seconds_for("SELECT 1;", 1)

    def seconds_for(self, statement: str, expected: int) -> float:
        assert self.psql.stdout
        start = time.monotonic()
        print(statement, file=self.psql.stdin, flush=True)
        if (answer := self.psql.stdout.readline()) != f"{expected}\n":
            raise AssertionError(f"{statement} gave {answer!r}")
        return time.monotonic() - start


def runs_of_the_join(lab: Lab) -> Iterator[tuple[float, float]]:
    """How long each takes, and the longest that another session waits meanwhile."""
    wait_for(lambda: lab.run("pg_isready", "-d", CONNECTION, check=False).returncode == 0,
             "PostgreSQL")
    other = Session(lab)
    with ThreadPoolExecutor() as pool:
        for _ in range(3):
            join = pool.submit(Session(lab).seconds_for, JOIN, ROWS * ROWS // 10)
            waits = [0.0]
            while not join.done():
                waits.append(other.seconds_for("SELECT 2;", 2))
                time.sleep(0.01)
            yield join.result(), max(waits)


def long_query(bench: Bench) -> Iterator[Line]:
    for bare in (True, False) if bench.with_bare else (False,):
        with bench.lab(postgresql, bare) as (lab, _):
            times, waits = zip(*runs_of_the_join(lab))
        where = "bare" if bare else "protected"
        yield Line(f"A long join's first three runs, {where}",
                   "; ".join(f"{each:.2f}" for each in times) + " s")
        yield Line(f"Another session's longest wait beside each, {where}",
                   "; ".join(f"{each * 1000:.0f}" for each in waits) + " ms",
                   "50 ms from the second on", max(waits[1:]) < 0.05)
