"""`understudy move`, as the manual has it: only the new machine's file has the new address."""

import json
import subprocess
from types import SimpleNamespace

from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, wait_for
from operating import editing, wait_protected
from test_limits import Machines


def start_newcomer(lab, name, on="spare1", port=7400, program=UNDERSTUDY):
    """Returns its address."""
    own = SimpleNamespace(config=lab.folder / "new.toml")
    own.config.write_text(lab.config.read_text())
    address = f"{lab.machine(on).address}:{port}"
    with editing(own) as config:
        config["group"][0]["replicas"]["abc".index(name)]["address"] = address
    path = lab.folder / "new.log"
    with open(path, "a") as log:
        lab.spawn(program, "replica", "--config", own.config, "--name", name,
                  "--state", lab.folder / "new", on=on, stdout=log, stderr=log)
    wait_for(lambda: "listens on" in path.read_text(), "the new replica")
    return address


def addresses(lab):
    group = json.loads(lab.understudy("status", "--json", check=False).stdout)["groups"][0]
    return [each["address"] for each in group["replicas"]]


def test_the_primary_moves_after_its_files(start_lab, data):
    (data / "big").write_bytes(bytes(range(256)) * (16 << 12))
    lab = start_lab(EVALUATOR, data=[data], spares=1)
    name = lab.primary()
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "open('small', 'w').write('kept')") == "4"
        address = start_newcomer(lab, name)
        lab.understudy("move", name, "--to", lab.machine("spare1").address, timeout=120)
        log = (lab.folder / "new.log").read_text()
        assert log.index("copied the checkpoint") < log.index("copying a checkpoint from")
        assert "is ready" in lab.understudy("move", name, "--to", address).stdout

        # No other file has changed.
        wait_protected(lab)
        assert address in addresses(lab)
        for verb in "status", "doctor":
            said = lab.understudy(verb, check=False).stdout
            assert all(f"{who} has another file" in said
                       for who in {"a", "b", "c", "g1", "this command"} - {name})
        lab.crash(name, next(each for each in "abc" if each != name))
        assert evaluate(client, "open('small').read(), os.path.getsize('big')") == str(
            ("kept", 16 << 20))


def test_a_move_that_cannot_work_changes_nothing(start_lab, data):
    (data / "big").write_bytes(bytes(range(256)) * (48 << 12))
    lab = start_lab(EVALUATOR, data=[data], spares=1)
    before = addresses(lab)

    def refusal(*words):
        done = lab.understudy("move", "c", "--to", *words, check=False)
        assert done.returncode == 1
        return done.stderr

    assert "is waiting at" in refusal(lab.machine("spare1").address)
    assert 'is the machine of "b"' in refusal(lab.machine("b").address + ":7401")
    assert "is not dead" in refusal(lab.machine("spare1").address, "--dead")
    state = lab.folder / "new"
    state.mkdir()
    lab.run("mount", "-t", "tmpfs", "-o", "size=40M", "disk", state)
    try:
        assert "can spare only" in refusal(start_newcomer(lab, "c"))
    finally:
        lab.run("umount", "--lazy", state)
    assert addresses(lab) == before
    wait_protected(lab)


def test_a_move_to_a_machine_that_would_starve_the_server_is_refused(start_lab, tmp_path):
    lab = start_lab(EVALUATOR, spares=1)
    before = addresses(lab)
    machines = Machines(tmp_path)
    machines.set("c", mebibytes=200)
    with lab.connect(7000, timeout=60) as client:
        evaluate(client, "len(kept := b'x' * (120 << 20))")
        wait_for(lambda: any((each["memory_used"] or 0) > 120 << 20
                             for each in lab.group()["replicas"]), "a measurement")
        address = start_newcomer(lab, "c", program=machines.program)
        done = lab.understudy("move", "c", "--to", address, check=False)
    assert done.returncode == 1 and "200 MiB of free memory" in done.stderr
    assert addresses(lab) == before


def test_a_move_does_not_begin_while_no_gateway_could_know_of_it(start_lab):
    lab = start_lab(EVALUATOR, spares=1)
    lab.understudy("switchover", "--to", "a")
    before = addresses(lab)
    address = start_newcomer(lab, "c")
    lab.stop("g1")
    done = lab.understudy("move", "c", "--to", address, "--timeout", 5, check=False)
    assert done.returncode == 1 and "no gateway" in done.stderr
    assert addresses(lab) == before
    lab.start("g1")
    wait_protected(lab)


def test_a_dead_replica_moves_without_a_primary(start_lab):
    lab = start_lab(EVALUATOR, spares=1)
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 1)") == "1"
        lab.understudy("switchover", "--to", "a")
        assert evaluate(client, "kept") == "1"
        lab.crash("b", "c")
        address = start_newcomer(lab, "c")
        wait_for(lambda: not lab.group()["primary"], "a to step down")
        assert "add --dead" in lab.understudy("move", "c", "--to", address, check=False).stderr
        lab.understudy("move", "c", "--to", address, "--dead", timeout=120)
        assert evaluate(client, "kept + 1") == "2"


def test_commands_follow_a_replica_that_their_file_has_elsewhere(start_lab):
    lab = start_lab(EVALUATOR, spares=1)
    job = lab.spawn(UNDERSTUDY, "exec", "--config", lab.config, "--", "cat", on="router", text=True,
                    stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    print("first", file=job.stdin, flush=True)
    assert job.stdout.readline() == "first\n"
    start_newcomer(lab, "c")
    machine = lab.machine("spare1").address
    lab.understudy("move", "c", "--to", machine, timeout=120)
    wait_protected(lab)

    # The old c still answers where the file has it.
    for target in "c", machine:
        lab.understudy("drain", target)
        assert lab.group()["replicas"][2]["draining"]
        lab.understudy("drain", target, "--undo")
    rolled = lab.understudy("roll", machine, "--", "false", check=False)
    assert "can be spared" in rolled.stdout

    lab.understudy("switchover", "--to", "c")
    assert job.communicate("second\n", timeout=60)[0] == "second\n" and job.returncode == 0
    assert lab.understudy("exec", "--", "echo", "third").stdout == "third\n"
