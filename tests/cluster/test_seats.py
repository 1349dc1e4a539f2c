"""The group knows its own members, whatever any one node's file says."""

import itertools
import subprocess
import time
from types import SimpleNamespace

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, wait_for
from harness.recovery import replica
from harness.rolling import roll
from operating import editing, hang_up, spawn_node, wait_carrying
from test_move import start_newcomer
from upgrading import old_programs


def replace_c(lab, *reloaded):
    new = lab.machine("spare1")
    with editing(lab) as config:
        config["group"][0]["replicas"][2].update(name=new.name, address=f"{new.address}:7400")
    hang_up(lab, *reloaded)
    lab.start(new.name, program=UNDERSTUDY)


def wait_seated(lab):
    """Until every replica is ready, and the gateway reaches them all."""
    def is_seated():
        status = lab.status()
        return (all(each.get("ready") for each in status["groups"][0]["replicas"])
                and not any(each["unreachable"]
                            for each in status["gateways"][0]["groups"].values()))

    wait_for(is_seated, "three ready replicas", 60)


@pytest.mark.parametrize("reloaded", ["a", "b"])
def test_one_reload_moves_a_seat_whose_holder_runs_on(start_lab, reloaded):
    lab = start_lab(EVALUATOR, spares=1)
    lab.understudy("switchover", "--to", "c")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 1)") == "1"
        replace_c(lab, reloaded)
        wait_seated(lab)
        wait_for(lambda: "the group does not list c at" in lab.machine("c").log.read_text(),
                 "c to know")
        missed = "b" if reloaded == "a" else "a"
        assert f"{missed} has another file" in lab.understudy("status").stdout
        lab.crash(reloaded)
        assert evaluate(client, "kept + 1") == "2"


def test_a_replica_that_was_taken_for_dead_counts_for_nothing(start_lab):
    lab = start_lab(EVALUATOR, spares=1)
    lab.understudy("switchover", "--to", "a")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "1") == "1"
        # The gateway comes first, so that no client sees an entry that a lacks.
        for outside in "g1", "spare1", "a":
            for inside in "b", "c":
                lab.cut(source=inside, to=outside)
                lab.cut(source=outside, to=inside)
        lab.pause("b", "c")  # No cut hides them from a command.
        wait_for(lambda: not lab.group()["primary"], "a to step down")
        replace_c(lab, "a")
        wait_for(lambda: "--dead" in lab.understudy("status", check=False).stdout, "the advice")
        lab.understudy("move", "spare1", "--to", lab.machine("spare1").address, "--dead")
        lab.resume()
        assert evaluate(client, "(kept := 2)") == "2"
        lab.heal()
        wait_seated(lab)
        lab.crash("a", "spare1")
        client.settimeout(2)
        with pytest.raises(TimeoutError):
            evaluate(client, "kept")


def test_a_gateway_that_restarts_beside_the_old_members_does_not_serve_them(start_lab):
    lab = start_lab(EVALUATOR, spares=1)
    lab.understudy("switchover", "--to", "a")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 1)") == "1"

    def part(these, those):
        for one, other in itertools.product(these, those):
            lab.cut(source=one, to=other)
            lab.cut(source=other, to=one)

    part(["g1", "spare1", "a"], "bc")
    lab.pause("b", "c")  # No cut hides them from a command.
    wait_for(lambda: not lab.group()["primary"], "a to step down")
    lab.understudy("move", "c", "--to", start_newcomer(lab, "c"), "--dead", timeout=120)
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 2)") == "2"
    wait_for((lab.machine("g1").state_folder / "seats").exists, "the gateway to store the move")
    lab.crash("g1")
    lab.heal()
    part(["spare1", "a"], ["b", "c", "g1"])
    lab.resume()
    lab.start("g1")
    with pytest.raises(OSError), lab.connect(7000, timeout=8):
        pass
    lab.heal()
    wait_carrying(lab, "g1")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "kept") == "2"


def test_an_edit_behind_a_cut_makes_no_second_majority(start_lab):
    lab = start_lab(EVALUATOR, spares=1)
    lab.understudy("switchover", "--to", "a")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "1") == "1"
    for outside in "g1", "spare1", "a":
        for inside in "b", "c":
            lab.cut(source=inside, to=outside)
            lab.cut(source=outside, to=inside)
    wait_for(lambda: replica(lab, "a")["role"] != "primary", "a to step down")
    replace_c(lab, "a")
    wait_for(lambda: "waits for a primary" in str(replica(lab, "a")["notices"]), "the reason")
    assert "the seat of c" not in lab.machine("a").log.read_text()
    lab.heal()
    wait_seated(lab)


def test_one_edit_of_two_entries_moves_one_seat_at_a_time(start_lab):
    lab = start_lab(EVALUATOR, spares=2)
    lab.understudy("switchover", "--to", "a")
    with lab.connect(7000, timeout=60) as client:
        with editing(lab) as config:
            for entry, name in zip(config["group"][0]["replicas"][1:], ["spare1", "spare2"]):
                entry.update(name=name, address=f"{lab.machine(name).address}:7400")
        hang_up(lab, "a")
        wait_for(lambda: "the seat of b" in lab.machine("a").log.read_text(), "the first move")
        assert evaluate(client, "(kept := 1)") == "1"
        lab.start("spare1", "spare2", program=UNDERSTUDY)
        wait_for(lambda: "the seat of c" in lab.machine("a").log.read_text(), "the second", 60)
        wait_seated(lab)
        assert evaluate(client, "kept") == "1"


def test_a_file_with_two_peers_in_another_order_moves_nothing(start_lab):
    lab = start_lab(EVALUATOR)
    lab.understudy("switchover", "--to", "b")
    right = lab.config.read_text()
    lab.stop("a")
    with editing(lab) as config:
        entries = config["group"][0]["replicas"]
        entries[1:] = entries[:0:-1]
    lab.start("a")
    wait_for(lambda: lab.machine("a").log.read_text().count("listens on") == 2, "its start")
    lab.config.write_text(right)
    wait_for(lambda: "is taken by" in " ".join(
        lab.understudy("status", check=False).stdout.split()), "the reason")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "1") == "1"


def test_a_stopped_group_starts_at_new_addresses_twice(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 1)") == "1"
        for port in 7411, 7412:
            lab.stop("a", "b", "c")
            with editing(lab) as config:
                for entry in config["group"][0]["replicas"]:
                    entry["address"] = f"{lab.machine(entry['name']).address}:{port}"
            hang_up(lab, "g1")
            lab.start("a", "b", "c")
            wait_seated(lab)
            assert evaluate(client, "kept") == "1"


def save(lab, content):
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, f"open('{content}', 'w').close()") == "None"


def has_saved(lab, content):
    with lab.connect(7000, timeout=60) as client:
        return evaluate(client, f"os.path.exists('{content}')") == "True"


def test_trust_seats_new_machines_beside_the_last_disk(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data], spares=1)
    save(lab, data / "kept")
    lab.stop("g1", "a", "b", "c")
    lab.start("g1", "a")
    replace_c(lab, "a")
    assert "nothing was changed" in lab.understudy("trust", check=False).stderr
    lab.understudy("trust", "--accept-data-loss", timeout=120)
    assert has_saved(lab, data / "kept")


def test_trust_can_use_the_disk_of_a_replaced_machine(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data], spares=1)
    save(lab, data / "kept")
    first_file = lab.config.read_text()
    lab.wait_ready()
    replace_c(lab, "a", "b")
    wait_seated(lab)
    wait_for(lambda: "the group does not list c at" in lab.machine("c").log.read_text(),
             "c to know")
    lab.stop("c")
    lab.wipe("a", "b", "spare1")
    lab.config.write_text(first_file)
    lab.start("a", "b", "c")
    lab.understudy("trust", "--accept-data-loss", timeout=120)
    assert has_saved(lab, data / "kept")


def test_a_replaced_disk_vouches_for_nothing_when_it_is_seated_again(start_lab, data):
    lab = start_lab(EVALUATOR, data=[data], spares=1)
    first_file = lab.config.read_text()
    replace_c(lab, "a", "b", "g1")
    wait_seated(lab)
    lab.stop("c")
    lab.crash("a")
    save(lab, data / "lost")
    lab.crash("b", "spare1", "g1")
    lab.wipe("b")
    lab.config.write_text(first_file)
    lab.start("g1", "a", "b", "c")
    assert "this can lose data" in lab.understudy("trust", "--accept-data-loss", timeout=120).stdout


def test_a_block_level_copy_of_a_disk_is_another_holder(start_lab):
    lab = start_lab(EVALUATOR, spares=1)
    disk, clone = lab.folder / "disk", lab.folder / "clone"

    def start_on(image, machine):
        """Only this replica's file has its address."""
        own = SimpleNamespace(config=image.with_suffix(".toml"))
        own.config.write_text(lab.config.read_text())
        with editing(own) as config:
            config["group"][0]["replicas"][2]["address"] = f"{lab.machine(machine).address}:7400"
        script = ('mount --mkdir -o loop "$1" "$1.d"; '
                  'exec "$0" replica --name c --config "$1.toml" --state "$1.d/state"')
        with open(image.with_suffix(".log"), "w") as log:
            return lab.spawn("unshare", "-m", "sh", "-ec", script, UNDERSTUDY, image, on=machine,
                             stdout=log, stderr=log)

    subprocess.run(["mkfs.ext4", "-q", disk, "4G"], check=True)
    lab.stop("c")
    start_on(disk, "c")
    wait_seated(lab)
    original = lab.group()["replicas"][2]
    lab.run("sync")
    subprocess.run(["cp", "--sparse=always", disk, clone], check=True)
    start_on(clone, "spare1")
    wait_for(lambda: "listens on" in clone.with_suffix(".log").read_text(), "the copy")
    time.sleep(3)
    seated = lab.group()["replicas"][2]
    assert (seated["instance"], seated["ready"]) == (original["instance"], True)
    lab.understudy("move", "c", "--to", lab.machine("spare1").address, timeout=120)
    assert lab.group()["replicas"][2]["holder"] != original["holder"]


def test_a_replacement_under_an_earlier_release_outlasts_the_next_upgrade(start_lab):
    old_release = old_programs("0.6.0") / "understudy"
    lab = start_lab(EVALUATOR, spares=2, program=old_release)
    roll(lab, UNDERSTUDY, "g1", "a", "b", "c")
    replace_c(lab, "g1", "a", "b")
    wait_seated(lab)
    lab.stop("c")
    its_file = lab.config.read_text()
    lab.crash("spare1")
    lab.stop("g1", "a", "b")
    with editing(lab) as config:
        config["group"][0]["replicas"][2].update(name="spare2",
                                                 address=f"{lab.machine('spare2').address}:7400")
    lab.start("g1", "a", "b", "spare2", program=old_release)
    wait_seated(lab)
    roll(lab, UNDERSTUDY, "g1", "a", "b", "spare2")
    present_file = lab.config.read_text()
    lab.config.write_text(its_file)
    lab.start("spare1", program=UNDERSTUDY)
    log = lab.machine("spare1").log
    wait_for(lambda: log.read_text().count("listens on") > 1, "its start")
    lab.config.write_text(present_file)
    wait_for(lambda: "moves to spare2" in log.read_text(), "it to know")
    wait_seated(lab)
    assert lab.group()["replicas"][2]["name"] == "spare2"


def readdress(lab, machine, address):
    neighbour = "ip neighbour replace {} lladdr 02:00:00:00:00:0{} dev {} nud permanent"
    inside = ["ip address flush dev eth0", f"ip address add {address} dev eth0",
              neighbour.format("10.1.0.1", 1, "eth0"),
              "ip route replace default via 10.1.0.1 dev eth0 onlink"]
    outside = [neighbour.format(address, 2, f"to-{machine}"),
               f"ip route replace {address} dev to-{machine}"]
    lab.run("sh", "-ec", "\n".join(inside), on=machine)
    lab.run("sh", "-ec", "\n".join(outside), on="router")


def test_a_seat_follows_its_address_though_the_old_holder_keeps_its_links(start_lab):
    lab = start_lab(EVALUATOR, spares=1)
    old, new = lab.machine("a"), lab.machine("spare1")
    lab.understudy("switchover", "--to", "b")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 1)") == "1"
        readdress(lab, "a", new.address)
        readdress(lab, "spare1", old.address)
        wait_for(lambda: old.log.read_text().count("lost the link to") >= 2, "its links to break")
        time.sleep(1)  # It dials again at once.
        spawn_node(lab, "replica", "a", "spare1", "--state", new.state_folder)
        wait_seated(lab)
        assert "another state folder holds its seat" in old.log.read_text()
        lab.crash("b")
        assert evaluate(client, "kept + 1") == "2"


def test_a_machine_that_dies_amid_a_roll_is_replaced(start_lab):
    lab = start_lab(EVALUATOR, spares=1, program=old_programs("0.6.0") / "understudy")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 1)") == "1"
        roll(lab, UNDERSTUDY, "a")
        lab.crash("c")
        replace_c(lab)
        wait_seated(lab)
        roll(lab, UNDERSTUDY, "g1", "b")
        lab.crash("a")
        assert evaluate(client, "kept + 1") == "2"


def test_a_replica_takes_a_new_address_amid_a_roll(start_lab):
    lab = start_lab(EVALUATOR, program=old_programs("0.6.0") / "understudy")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 1)") == "1"
        roll(lab, UNDERSTUDY, "b")
        lab.stop("b")
        with editing(lab) as config:
            config["group"][0]["replicas"][1]["address"] = f"{lab.machine('b').address}:7410"
        hang_up(lab, "a", "c", "g1")
        lab.start("b", program=UNDERSTUDY)
        wait_seated(lab)
        lab.crash("a")
        assert evaluate(client, "kept + 1") == "2"
