"""Faults of machines, processes, links and gateways."""

import glob
import itertools
import os
import signal
import time

from .scene import fault

FAKETIME = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
SERVER, NODE = slice(1, None), slice(0, 1)  # Of a machine's processes.


@fault
def crash_primary(scene):
    scene.crash(scene.primary)
    scene.hold()


@fault
def crash_backup(scene):
    scene.crash(scene.backup)
    scene.hold()


@fault
def reboot_primary_at_once(scene):
    scene.crash(scene.primary)
    scene.start(scene.primary)


@fault
def crash_after_hung_backup_reboots(scene):
    """Its kernel has taken one gateway's call, and the answer will now never come."""
    scene.do("pause", scene.backup)
    for peer in (scene.primary, scene.other, scene.other_gateway):
        scene.do("cut", "--from", peer, "--to", scene.backup)
    scene.sleep(1, 2)
    scene.crash(scene.backup)
    scene.do("heal")
    scene.start(scene.backup)
    scene.lab.wait_ready()
    scene.crash(scene.primary)
    scene.hold()


@fault
def freeze_primary(scene):
    scene.do("pause", scene.primary)
    scene.hold()
    scene.do("resume", scene.primary)


@fault
def freeze_primary_briefly(scene):
    """It wakes in the middle of the takeover."""
    with scene.processes(scene.primary, slice(None)) as send:
        send(signal.SIGSTOP)
        scene.sleep(0.04, 0.2)
        send(signal.SIGCONT)


@fault
def isolate_primary(scene):
    scene.do("cut", scene.primary)
    scene.hold()


@fault
def part_primary_from_backups(scene):
    """It still reaches the gateways, so only the fence stops it."""
    for peer in (scene.backup, scene.other):
        scene.do("cut", "--from", scene.primary, "--to", peer)
    if scene.random.random() < 0.5:
        for peer in (scene.backup, scene.other):
            scene.do("cut", "--from", peer, "--to", scene.primary)
    scene.hold()


@fault
def delay_old_primary(scene):
    """Its last packets reach the gateways after its successor's first."""
    scene.do("shape", "--from", scene.primary, "--delay", scene.random.choice([150, 250]))
    scene.sleep(0, 0.3)
    scene.do("pause", scene.primary)
    scene.hold()
    scene.do("resume", scene.primary)


def add_link_cut(source, target):
    def cut(scene):
        scene.do("cut", "--from", getattr(scene, source), "--to", getattr(scene, target))
        scene.hold()

    cut.__name__ = f"cut_{source}_to_{target}"
    fault(cut)


add_link_cut("backup", "other")
for ends in (("primary", "backup"), ("primary", "gateway"), ("backup", "gateway")):
    add_link_cut(*ends)
    add_link_cut(*reversed(ends))


@fault
def slow_replication(scene):
    """No second disk can have a byte sooner than this, so an earlier acknowledgment is a lie."""
    for source, target in itertools.permutations(scene.replicas, 2):
        scene.do("shape", "--from", source, "--to", target, "--delay", 40)
    began = time.time()
    scene.hold()
    scene.record["slowed"] = {"from": began, "until": time.time(), "seconds": 0.040}


@fault
def kill_server(scene):
    with scene.processes(scene.victim(), SERVER) as send:
        send(signal.SIGKILL)
    scene.hold()


@fault
def freeze_server(scene):
    with scene.processes(scene.victim(), SERVER) as send:
        send(signal.SIGSTOP)
        scene.hold()
        send(signal.SIGCONT)


@fault
def kill_replica_process(scene):
    with scene.processes(scene.victim(), NODE) as send:
        send(signal.SIGKILL)
    scene.hold()


@fault
def crash_while_backup_lags(scene):
    way = scene.random.choice(["cut", "pause", "delay"])
    if way == "cut":
        scene.do("cut", "--from", scene.primary, "--to", scene.backup)
    elif way == "pause":
        scene.do("pause", scene.backup)
    else:
        scene.do("shape", "--to", scene.backup, "--delay", 100)
    scene.sleep(0.5, 2)
    if way == "pause":
        scene.do("resume", scene.backup)
    scene.crash(scene.primary)
    scene.hold()


@fault
def jump_clock(scene):
    """The primary's wall clock leaps both ways, and in half the cases a backup's does with it."""
    names = [scene.backup, scene.other][:scene.random.randint(1, 2)]
    offset = scene.lab.folder / "clock-offset"
    faked = [f"--env={setting}" for setting in (
        f"LD_PRELOAD={FAKETIME[0]}", f"FAKETIME_TIMESTAMP_FILE={offset}", "FAKETIME_NO_CACHE=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1")]

    def set_offset(seconds):
        scene.note(f"the clock of {' and '.join(names)} is off by {seconds} s")
        offset.with_suffix(".new").write_text(f"{seconds:+}\n")
        offset.with_suffix(".new").replace(offset)

    def reboot_in_turn(options):
        for name in names:
            pid = scene.lab.machine(name).pid
            scene.crash(name)
            for leftover in glob.glob(f"/dev/shm/*faketime_*_{pid}"):  # A killed process's.
                os.unlink(leftover)
            scene.start(name, options=options)
            scene.lab.wait_ready()

    set_offset(0)
    reboot_in_turn(faked)
    scene.operate("switchover", "--to", names[0], check=False)
    for sign in scene.random.sample([1, -1], 2):
        set_offset(sign * scene.random.choice([2, 3600, 86400 * 30]))
        scene.sleep(0.5, 0.8)
    reboot_in_turn(())


@fault
def stop_primary(scene):
    scene.do("stop", scene.primary)
    scene.hold()


@fault
def crash_gateway(scene):
    scene.crash(scene.gateway)
    scene.sleep(0, 2)


@fault
def crash_gateway_unnoticed(scene):
    """The router takes a moment to withdraw it, and what clients send until then is lost."""
    scene.do("route", scene.gateway)
    scene.do("pause", scene.gateway)
    scene.sleep(0.2, 0.3)
    scene.do("route", scene.other_gateway)
    scene.crash(scene.gateway)
    scene.hold()


@fault
def isolate_gateway(scene):
    scene.do("cut", scene.gateway)
    scene.hold()


@fault
def move_flows_during_crash(scene):
    scene.do("route", scene.gateway)
    scene.crash(scene.primary)
    for turn in range(8):
        scene.do("route", (scene.other_gateway, scene.gateway)[turn % 2])
        scene.sleep(0.1, 0.3)


@fault
def crash_gateway_and_primary(scene):
    scene.crash(scene.gateway, scene.primary)
    scene.hold()


@fault
def crash_gateway_and_backup(scene):
    """The backup's last word was that it reached the gateway which the primary now misses."""
    scene.crash(scene.gateway)
    scene.crash(scene.backup)
    scene.hold()


@fault
def freeze_gateway_through_crash(scene):
    """It wakes with the old primary's packets, and without having heard of the new one."""
    scene.do("pause", scene.gateway)
    scene.do("route", scene.other_gateway)
    scene.crash(scene.primary)
    scene.hold()
    scene.do("resume", scene.gateway)


@fault
def strand_gateway_with_primary(scene):
    """The two still hear each other, and the gateway still reaches the clients."""
    scene.do("route", scene.other_gateway)
    for near in (scene.gateway, scene.primary):
        for far in (scene.backup, scene.other):
            scene.do("cut", "--from", far, "--to", near)
    scene.hold()


@fault
def return_of_a_gateway_and_backup(scene):
    """They share a machine that was cut off, and whose keepalived wins the clients at once."""
    scene.do("route", scene.other_gateway)
    for near, far in itertools.product((scene.gateway, scene.backup), (scene.primary, scene.other)):
        scene.do("cut", "--from", near, "--to", far)
        scene.do("cut", "--from", far, "--to", near)
    scene.sleep(2, 4)
    scene.do("heal")
    scene.do("route", scene.gateway)
    time.sleep(0.5)


@fault
def crash_during_takeover(scene):
    scene.crash(scene.primary)
    scene.sleep(0, 0.1)
    scene.crash(scene.backup)
    scene.lose_majority(scene.random.choice([0.3, 4]), left="primary")  # It may have won by now.
    scene.start(scene.random.choice([scene.primary, scene.backup]))
    scene.wait_until_answered()


@fault
def lose_primary_and_backup(scene):
    lose_two(scene, (scene.primary, scene.backup))


@fault
def lose_both_backups(scene):
    """The primary goes on for a moment, and must acknowledge nothing new."""
    lose_two(scene, (scene.backup, scene.other))


def lose_two(scene, pair):
    verb, undo = scene.random.choice([("crash", None), ("pause", "resume"), ("cut", "heal")])
    if undo:
        scene.do(verb, *pair)
    else:
        scene.crash(*pair)
    scene.lose_majority(left="no primary" if scene.primary in pair else "primary")
    for name in scene.random.sample(pair, 2):
        if undo:
            scene.do(undo, name)
        else:
            scene.start(name)
        scene.wait_until_answered()


@fault
def crash_all_three(scene):
    scene.crash(*scene.replicas)
    scene.lose_majority()
    scene.start(*scene.random.sample(scene.replicas, scene.random.choice([2, 3])))
    scene.wait_until_answered()


@fault
def crash_everything(scene):
    scene.record["all_groups"] = True
    scene.crash(*scene.replicas, *scene.gateways)
    scene.lose_majority(1)
    scene.start(*scene.replicas, *scene.gateways)


@fault
def overlap_faults(scene):
    """Faults pile up with no time to recover, so whether a majority lives is anyone's guess."""
    scene.record["all_groups"] = True  # Both gateways may be down at once.
    down, paused = set(), set()
    for _ in range(15):
        name, peer = scene.random.sample(scene.replicas * 2 + scene.gateways, 2)
        verb = scene.random.choice(["crash", "pause", "cut", "shape", "heal", "route"])
        if name in down:
            down.remove(name)
            scene.start(name)
        elif name in paused:
            paused.remove(name)
            scene.do("resume", name)
        elif verb == "crash":
            down.add(name)
            scene.crash(name)
        elif verb == "pause":
            paused.add(name)
            scene.do("pause", name)
        elif verb == "cut" and name != peer:
            scene.do("cut", "--from", name, "--to", peer)
        elif verb == "shape":
            scene.do("shape", "--from", name, "--delay", 30, "--loss", 5)
        elif verb == "route" and (running := sorted(set(scene.gateways) - down - paused)):
            scene.do("route", scene.random.choice(running))
        else:
            scene.do("heal")
        scene.sleep(0, 0.3)
    scene.lose_majority(0)
    if paused:
        scene.do("resume", *sorted(paused))
