"""Debian's PostgreSQL: a process for each client, over shared memory, latches and signals."""

import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from deadly import MIB, limit_data
from harness.lab import wait_for
from harness.recovery import wait_for_checkpoints
from ordeal import Load, run_ordeal
from recovery_scale import SETTINGS

PROGRAMS = max(Path("/usr/lib/postgresql").glob("*/bin"), default=Path())
CONNECTION = "host=server user=postgres dbname=postgres"


@pytest.fixture
def lab(start_lab):
    with tempfile.TemporaryDirectory() as data:
        shutil.chown(data, "postgres")
        subprocess.run([PROGRAMS / "initdb", "--no-sync", "-A", "trust", data], user="postgres",
                       cwd="/", check=True, capture_output=True)
        with Path(data, "pg_hba.conf").open("a") as rules:
            rules.write("host all all all trust\n")
        lab = start_lab([PROGRAMS / "postgres", "-D", data, "-h", "*"], data=[data],
                        set=['user="postgres"', *SETTINGS])
        wait_for(lambda: lab.run("pg_isready", "-d", CONNECTION, check=False).returncode == 0,
                 "PostgreSQL")
        yield lab


class Session:
    """One psql, which stops at the first error."""

    def __init__(self, lab):
        self.psql = lab.spawn("psql", "-XqAt", "-v", "ON_ERROR_STOP=1", CONNECTION, text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def ask(self, statements):
        """They must print one line between them."""
        print(statements, file=self.psql.stdin, flush=True)
        return self.psql.stdout.readline().strip()


def transferrer(session, account):
    """A step that moves money from the shared account, whose row every step contends for."""
    balances = iter(range(1, 10**9))

    def step():
        assert session.ask(f"""
            BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = 0;
            UPDATE accounts SET balance = balance + 1 WHERE id = {account} RETURNING balance;
            COMMIT;""") == str(next(balances))

    return step


def test_a_query_that_kills_runtimes_ends_as_under_the_oom_killer(lab):
    session = Session(lab)
    assert session.ask("CREATE TABLE kept AS SELECT 42 AS answer; SELECT 1;") == "1"
    limit_data(lab, 900 * MIB)
    assert session.ask("SELECT length(repeat('x', 1000000000));") == ""
    # The postmaster lives on, sees the signal, and recovers by itself.
    assert wait_for(lambda: Session(lab).ask("SELECT * FROM kept;"), "recovery") == "42"
    lab.wait_ready()
    assert {(each["server"]["starts"], each["server"]["kills"])
            for each in lab.group()["replicas"]} == {(1, 1)}


@pytest.mark.timed
def test_open_transactions_cursors_and_locks_survive(lab):
    observer = Session(lab)
    assert observer.ask("""
        CREATE TABLE accounts AS SELECT generate_series(0, 6) AS id, 0 AS balance;
        CREATE TABLE notes (id int PRIMARY KEY); SELECT 1;""") == "1"
    holders = [Session(lab) for _ in range(10)]
    for number, holder in enumerate(holders):
        assert holder.ask(f"""
            BEGIN; INSERT INTO notes VALUES ({number});
            DECLARE numbers CURSOR FOR SELECT generate_series(1, 100);
            SELECT pg_try_advisory_lock({number});""") == "t"
    fetched = iter(range(1, 100))

    def check():
        assert {holder.ask("FETCH numbers;") for holder in holders} == {str(next(fetched))}
        assert observer.ask("SELECT count(*), pg_try_advisory_lock(3) FROM notes;") == "0|f"
        assert observer.ask("CHECKPOINT; SELECT sum(balance) FROM accounts;") == "0"

    with Load([transferrer(Session(lab), account) for account in range(1, 7)]) as load:
        wait_for_checkpoints(lab)
        run_ordeal(lab, load, check)
    for holder in holders:
        assert holder.ask("COMMIT; SELECT 1;") == "1"
    assert observer.ask("SELECT count(*) FROM notes;") == "10"


def test_a_restart_is_a_clean_shutdown_though_a_client_stays(lab):
    """Recovery from a crash would empty the unlogged table."""
    idle = Session(lab)
    assert idle.ask("create unlogged table t as select generate_series(1, 1000); select 1;") == "1"
    lab.understudy("restart")
    wait_for(lambda: lab.run("pg_isready", "-d", CONNECTION, check=False).returncode == 0,
             "PostgreSQL")
    assert Session(lab).ask("select count(*) from t;") == "1000"


@pytest.mark.slow
def test_a_statement_timeout_ends_a_join_in_memory_and_other_sessions_go_on(lab):
    join = ("SELECT count(*) FROM generate_series(1, 40000) a, generate_series(1, 40000) b "
            "WHERE (a # b) % 7 = 9")
    other = Session(lab)
    assert other.ask("CREATE TEMPORARY TABLE mine AS SELECT 42; SELECT 1;") == "1"
    for crashes in False, True:
        slow = lab.spawn("psql", "-XqAt", CONNECTION, "-c", "SET jit = off", "-c",
                         "SET statement_timeout = '3s'", "-c", join, stderr=subprocess.PIPE,
                         text=True)
        answers = 0
        while slow.poll() is None:
            answers += other.ask("SELECT * FROM mine;") == "42"
            if crashes and answers == 20:
                lab.crash("primary")
        assert "statement timeout" in slow.stderr.read()
    assert answers > 20
    assert {each["server"]["kills"] for each in lab.group()["replicas"] if "server" in each} == {0}
