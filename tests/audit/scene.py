"""What a fault can do to the lab.

Each fault begins with a healthy group, and whatever it leaves broken is repaired after.
"""

import contextlib
import os
import signal
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from .repository import limit_card, wait_for

GROUP = "group1"  # The one that suffers. Any other must not notice.
KINDS = {}
# A seed shuffles a set, so a new member would change what each published seed does.
SETS = {"first": [], "second": [], "third": [], "fourth": [], "fifth": [], "ending": [],
        "fatal": [], "outbound": [], "moving": [], "cold": [], "resting": [], "pools": [],
        "close": [], "narrow": [], "seats": [], "rejoining": [], "logs": []}


def member_of(name):
    def add(function):
        KINDS[function.__name__] = function
        SETS[name].append(function.__name__)
        return function

    return add


(fault, second_fault, third_fault, fourth_fault, fifth_fault, ending_fault, fatal_fault,
 outbound_fault, moving_fault, cold_fault, resting_fault, pool_fault,
 close_fault, narrow_fault, seat_fault, rejoin_fault, log_fault) = map(member_of, SETS)


def replicas_of(lab):
    return [replica["name"] for replica in lab.group()["replicas"]]


def gateways_of(lab):
    config = tomllib.loads(lab.config.read_text())
    return [each["name"] for each in config["gateway"]
            if each.get("pool") == config["group"][0].get("pool")]


class Scene:
    """One fault's view of the lab. `record` becomes its line in faults.jsonl."""

    def __init__(self, kind, lab, disks, random, wait_until_answered, server=None,
                 other_build=None, card_mb=0, builds=()):
        self.lab, self.disks, self.random = lab, disks, random
        self.server, self.other_build, self.card_mb = server, other_build, card_mb
        self.builds = builds  # If any, each start of a node takes one of them.
        self.wait_until_answered = wait_until_answered
        self.replicas, self.primary = replicas_of(lab), lab.primary()
        self.backup, self.other = random.sample([r for r in self.replicas if r != self.primary], 2)
        self.gateways = gateways_of(lab)
        self.gateway, self.other_gateway = random.sample(self.gateways, 2)
        self.record = {"kind": kind, "start": time.time(), "steps": []}
        self._unsynced = set()

    def note(self, text):
        self.record["steps"].append((time.time(), text))

    def do(self, *words):
        self.note(" ".join(map(str, words)))
        self.lab.command(*words)

    def operate(self, verb, *words, check=True):
        """Runs an operator's command on the group, and returns whether it succeeded."""
        self.note(" ".join(map(str, (verb, *words))))
        done = self.lab.understudy(verb, "--group", GROUP, *words, check=check, timeout=150)
        if done.returncode:
            self.note(f"{verb} failed: {done.stderr.strip()}")
        return done.returncode == 0

    @contextlib.contextmanager
    def meanwhile(self, function, *arguments, **options):
        with ThreadPoolExecutor() as pool:
            running = pool.submit(function, *arguments, **options)
            yield
            running.result()

    def wait_until_protected(self):
        wait_for(lambda: self.lab.group()["state"] == "protected", "protection", 60)

    def expect(self, text, *names):
        """Returns a function that tells whether one of those nodes has logged that since now."""
        def count():
            return sum(log.read_text(errors="replace").count(text) for log in logs if log.exists())

        logs = [self.lab.machine(name).log for name in names]
        before = count()
        return lambda: count() > before

    def victim(self):
        return self.random.choice([self.primary, self.primary, self.primary, self.backup])

    def sleep(self, shortest, longest):
        time.sleep(self.random.uniform(shortest, longest))

    def hold(self):
        """Longer than the promised pause, so that the repair cannot be what ends it."""
        self.sleep(1.7, 2.2)

    def crash(self, *names, then=lambda: None):
        """`then` does not wait for the disks to lose their writes, which can take seconds."""
        self.do("crash", *names)
        then()
        self._unsynced.update(set(names) - set(self.gateways))
        if self.disks and self.disks.volatile:  # The file system would soon flush the cache.
            self._lose_unsynced_writes(names)
        if set(names) & set(self.gateways):
            self.record["gateway_crashed"] = True

    def wipe(self, name):
        self.do("wipe", name)
        self._unsynced.discard(name)
        if self.disks:
            self.disks.adopt(name)

    def start(self, *names, options=()):
        self._lose_unsynced_writes(names)
        if self.builds and "--program" not in options:
            for name in names:
                self.do("start", name, *options, "--program", self.random.choice(self.builds))
        else:
            self.do("start", *names, *options)
        for name in set(names) & set(self.replicas):
            limit_card(self.lab, name, self.card_mb)

    def _lose_unsynced_writes(self, names):
        for name in self._unsynced & set(names) if self.disks else ():
            self.disks.lose_unsynced_writes(name)
        self._unsynced -= set(names)

    @contextlib.contextmanager
    def processes(self, name, which):
        """Yields a function that signals a slice of the machine's processes, and no later one."""
        handles = []
        for pid in self.lab.machine(name).processes()[which]:
            with contextlib.suppress(ProcessLookupError):  # A forking server's child has ended.
                handles.append(os.pidfd_open(pid))

        def send(number, quietly=False):
            if not quietly:
                self.note(f"{number.name} to {len(handles)} of the processes of {name}")
            for handle in handles:
                with contextlib.suppress(ProcessLookupError):
                    signal.pidfd_send_signal(handle, number)

        yield send
        for handle in handles:
            os.close(handle)

    def lose_majority(self, seconds=None, left="no primary"):
        """Call it once the majority is gone, and bring that back straight after.

        With 0 seconds it says only that nobody can tell whether a majority lived in this scene.
        """
        lost = time.time()
        self.record.update(lost=lost, left=left)
        time.sleep(self.random.uniform(4, 4.5) if seconds is None else seconds)
        self.record["back"] = lost if seconds == 0 else time.time()

    @contextlib.contextmanager
    def ending_connections(self):
        """Those that were open before the block may end, and must once it is over."""
        began = time.time()
        yield
        self.record["ending"] = {"from": began, "until": time.time()}
        self.wait_until_answered()

    def repair(self):
        self.do("heal")
        for machine in self.lab.machines():
            if machine.name in self.replicas + self.gateways and not machine.pid:
                self.start(machine.name)
        self.lab.wait_ready()
        self.lab.route(*self.gateways)
