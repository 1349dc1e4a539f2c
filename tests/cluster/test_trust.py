"""`understudy trust` does just what it showed."""

import os
import pty
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, wait_for
from harness.recovery import replica
from test_witnesses import read, serves_nobody_for_a_while, trust, wait_for_stall, write


def start(lab, *names):
    lab.start(*names)
    wait_for(lambda: all(each.get("formed") for each in lab.group()["replicas"]
                         if each["name"] in names), "the replicas to know their group")


@contextmanager
def question(lab):
    """Gives a function that answers it, and returns the command's exit status and last words."""
    keyboard, terminal = pty.openpty()
    with lab.spawn(UNDERSTUDY, "trust", "--config", lab.config, on="router", stdin=terminal,
                   stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as command:
        def answer():
            os.write(keyboard, b"group1\n")
            said = command.stdout.read().decode()
            return command.wait(), said

        try:
            shown = b""
            while b"to go on: " not in shown:
                more = os.read(command.stdout.fileno(), 4096)
                assert more, shown
                shown += more
            yield answer
        finally:
            os.close(keyboard)
            os.close(terminal)


def test_it_goes_on_without_no_disk_that_it_showed(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data])
    write(lab, data, "old")
    lab.crash("b")
    write(lab, data, "confirmed")
    lab.crash("a", "c", "g1")
    lab.wipe("a")
    start(lab, "a", "b", "c")
    with question(lab) as answer:
        lab.crash("c")
        status, said = answer()
    assert status == 1 and "nothing was changed" in said
    for peer in "ab":
        lab.cut(source="c", to=peer)
    start(lab, "c")
    lonely = lab.understudy("trust", "--accept-data-loss", "--timeout", 1, check=False)
    assert "no primary yet" in lonely.stderr
    lab.start("g1")
    serves_nobody_for_a_while(lab, 1)
    lab.heal()
    assert read(lab, data) == "confirmed"


def test_it_leaves_a_group_alone_that_has_recovered_since_it_asked(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=60) as session:
        assert evaluate(session, "1") == "1"
        lab.crash("a", "b", "c", "g1")
        start(lab, "a", "b", "g1")
        with question(lab) as answer:
            lab.start("c")
            lab.wait_ready()
            status, said = answer()
        assert status == 1 and "nothing to recover" in said
        assert evaluate(session, "2") == "2"


def test_of_two_at_once_only_one_acts(start_lab):
    lab = start_lab(EVALUATOR)
    lab.crash("a", "b", "c", "g1")
    lab.wipe("b", "c")
    start(lab, "a", "b", "c", "g1")
    with question(lab) as one, question(lab) as other, ThreadPoolExecutor() as pool:
        [(done, _), (refused, said)] = sorted(pool.map(lambda answer: answer(), [one, other]))
    assert (done, refused) == (0, 1) and "nothing" in said.lower()


def test_of_two_on_separate_disks_neither_overwrites_the_other(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data])
    write(lab, data, "first")
    for survivor, restarts in ("a", 2), ("b", 0):
        lab.stop("a", "b", "c", "g1")
        lab.wipe("c")
        start(lab, survivor, "c", "g1")
        trust(lab)
        for _ in range(restarts):  # Each opens an era.
            write(lab, data, "soon")
            lab.start(*lab.crash(survivor))
        write(lab, data, f"from {survivor}")
    lab.crash("c")
    lab.start("a")
    wait_for_stall(lab, "different histories")
    refused = lab.understudy("trust", "--accept-data-loss", check=False)
    assert refused.returncode == 1 and "different histories" in refused.stderr
    lab.start("c")
    assert read(lab, data) == "from b"
    assert "different histories" in replica(lab, "a")["why"]
    lab.stop("a")
    lab.understudy("export", tmp_path / "out", "--state", lab.machine("a").state_folder)
    assert (tmp_path / f"out{data}/note").read_text() == "from a"
    lab.wipe("a")
    lab.start("a")
    wait_for(lambda: lab.group()["state"] == "protected", "a to be rebuilt")
    assert read(lab, data) == "from b"


def test_connections_end_though_it_was_cut_short_and_the_replica_restarted(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=60) as session:
        assert evaluate(session, "1") == "1"
        lab.crash("a")
        assert evaluate(session, "2") == "2"
        lab.crash("b", "c", "g1")
        lab.wipe("a", "c")
        start(lab, "a", "b", "c", "g1")
        for peer in "ac":
            lab.cut(source="b", to=peer)
        cut_short = lab.understudy("trust", "--accept-data-loss", "--timeout", 0.1, check=False)
        assert "no primary yet" in cut_short.stderr
        lab.start(*lab.crash("b"))
        lab.heal()
        lab.wait_ready()
        with suppress(ConnectionError):
            session.sendall(b"3\n")
            assert session.recv(10) == b""


def test_a_disk_in_mid_rebuild_gives_all_that_it_had_before(start_lab, data, tmp_path):
    lab = start_lab(EVALUATOR, data=[data], set=['log_size = "16MiB"'])
    write(lab, data, "confirmed")
    written = replica(lab, lab.primary())["committed"]
    wait_for(lambda: replica(lab, "c").get("committed", 0) >= written, "c to have it")
    lab.stop("c")
    with lab.connect(7000, timeout=120) as client:
        for _ in range(32):
            evaluate(client, "0 #" + "x" * (1 << 20))
    attachments = lab.machine("c").state_folder / "volume/attachments"
    hidden = attachments.rename(attachments.with_name("hidden"))
    attachments.mkdir()  # So no copy ends.
    lab.start("c")
    wait_for(lambda: (seen := replica(lab, "c")).get("reach")
             and seen["reach"]["index"] < seen["first_index"] < seen["committed"], "its rebuild")
    lab.wipe("a", "b")
    lab.stop("c")
    attachments.rmdir()
    hidden.rename(attachments)
    rescue = lab.understudy("export", tmp_path / "out", "--state", lab.machine("c").state_folder,
                            "--skip-damaged", check=False)
    assert rescue.returncode == 1 and (tmp_path / f"out{data}/note").read_text() == "confirmed"
    lab.start()
    trust(lab)
    assert read(lab, data) == "confirmed"
    lab.wait_ready()
