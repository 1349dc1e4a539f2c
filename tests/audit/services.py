"""Uses what a group offers beside its server's connections, each through a mishap."""

import contextlib
import errno
import hashlib
import itertools
import os
import random
import time
from pathlib import Path

from .jobs import Ledger, Scribe, repeating, spawn, take
from .mishaps import with_each_mishap
from .record import PATIENCE_SECONDS
from .repository import MIB, UNDERSTUDY, editing, hang_up, wait_for
from .scene import GROUP

VIEW_AGE_SECONDS, HOST_FILE_SECONDS = 4, 11
VERSION_LINES = 1 << 15  # Of 16 bytes.
HIDDEN_PORT = 7777


def set_for_group(scene, **settings):
    """Returns what they were."""
    scene.note(f"set {settings}")
    with editing(scene.lab) as config:
        group = config["group"][0]
        before = {name: group.get(name) for name in settings}
        config["group"][0] = {name: value for name, value in (group | settings).items() if value}
    hang_up(scene.lab)
    return before


def summary(data):
    return {"size": len(data), "sha256": hashlib.sha256(data).hexdigest()}


@with_each_mishap
def stream(scene, strike):
    """What comes back is random bytes, which a second run would not repeat, then the input."""
    path, chance = f"/var/tmp/audit-stream-{time.time_ns()}", random.Random(scene.random.random())
    job = spawn(scene, "sh", "-c", 'head -c 4096 /dev/urandom | tee -a "$0" && tee -a "$0"', path)
    sent, received = bytearray(), bytearray()

    def send():
        sent.extend(data := chance.randbytes(chance.choice([1, 100, 5000, 70_000])))
        job.stdin.write(data)
        job.stdin.flush()

    with scene.meanwhile(lambda: received.extend(job.stdout.read())), job.stdin:
        with repeating(scene, send, 0.005):
            strike()
    scene.record["stream"] = {"status": job.wait(PATIENCE_SECONDS), "sent": summary(sent),
                              "echoed": summary(received[4096:]), "shown": summary(received),
                              "stored": summary(take(scene, path))}


@with_each_mishap
def view(scene, strike):
    """Each reading takes half of the file, and the rest after the file has changed."""
    point, name = scene.lab.folder / "view", f"audit-versions-{time.time_ns()}"
    shown = Path(f"/proc/{scene.lab.status()['lab']['supervisor']}/root{point}") / name
    written, readings = [], []

    def overwrite():
        scribe.ask("overwrite", scene.server.data / name, len(written) + 1, VERSION_LINES)
        written.append(time.time())

    def read():
        reading = {"asked": time.time()}
        try:
            with open(shown, "rb", buffering=0) as file:
                half = os.pread(file.fileno(), VERSION_LINES * 8, VERSION_LINES * 8)
                time.sleep(0.3)
                lines = (os.pread(file.fileno(), VERSION_LINES * 8, 0) + half).splitlines()
            reading["versions"] = sorted({line.strip().decode("latin-1") for line in lines})
            reading["whole"] = len(lines) == VERSION_LINES
        except OSError as error:
            reading["error"] = errno.errorcode[error.errno]
        readings.append(reading)
        return "versions" in reading

    scene.record["readings"] = {"of": "view", "age": VIEW_AGE_SECONDS, "written": written,
                                "readings": readings}
    with Scribe(scene) as scribe:
        overwrite()
        point.mkdir(exist_ok=True)
        viewer = scene.lab.spawn(UNDERSTUDY, "mount", "--config", scene.lab.config, point,
                                 "--group", GROUP, "--path", scene.server.data,
                                 "--max-age", VIEW_AGE_SECONDS, on="router")
        wait_for(shown.exists, "the view")
        with repeating(scene, overwrite, 0.1), repeating(scene, read, 0.01):
            strike()
            time.sleep(max(written[0] + VIEW_AGE_SECONDS + 1 - time.time(), 0))
            wait_for(read, "the view to resume")
    viewer.terminate()
    viewer.wait(PATIENCE_SECONDS)


@with_each_mishap
def edit_host_file(scene, strike):
    """The last edit comes just before the mishap, so the next primary has to notice it."""
    path, written, readings = scene.lab.folder.parent / f"host-file-{time.time_ns()}", [], []

    def edit():
        path.with_suffix(".new").write_text(f"{len(written) + 1}\n" * VERSION_LINES)
        path.with_suffix(".new").replace(path)
        written.append(time.time())

    def read():
        readings.append({"asked": time.time(), "versions": scribe.ask("read", path).split()})

    scene.record["readings"] = {"of": "host file", "age": HOST_FILE_SECONDS, "written": written,
                                "readings": readings}
    edit()
    with Scribe(scene) as scribe:
        read()
        with repeating(scene, read, 0.1):
            edit()
            strike()
            wait_for(lambda: readings[-1]["versions"] == ["2"]
                     or readings[-1]["asked"] > written[-1] + HOST_FILE_SECONDS, "a reading")


@with_each_mishap
def fill_volume(scene, strike):
    """Another user fills it, so the server's clients live on what is held back."""
    limit = 2 * scene.lab.group()["volume"]["used"] + 128 * MIB
    before = set_for_group(scene, volume_limit=limit)
    wait_for(lambda: scene.lab.group()["volume"]["limit"] == limit, "the smaller limit")
    with Scribe(scene, "--user", "nobody", "--directory", "/") as scribe:
        ledger = Ledger(scene, scribe)
        ledger.append(MIB)  # The command may take a while to start.
        with repeating(scene, lambda: ledger.append(MIB), 0.005):
            strike()
            wait_for(lambda: ledger.appends[-1]["answer"] == "ENOSPC"
                     or len(ledger.appends) > 4 * limit // MIB, "the volume to fill", 60)
        full, grown = scene.lab.group()["volume"], time.time()
        set_for_group(scene, **before)
        for _ in itertools.takewhile(lambda _: ledger.append(MIB) != str(MIB), range(50)):
            time.sleep(0.1)
    ledger.close()
    scene.record["filling"] = {"limit": limit, "status": full, "grown": grown}


@with_each_mishap
def fragment(scene, strike):
    """The router cuts up what clients send, which they allow in this set."""
    def router(*command):
        return scene.lab.run(*command, on="router").stdout

    def count():
        return int(router("nstat", "-asz", "IpFragOKs").split()[2])

    route, before = [scene.lab.address, "via", scene.lab.machine(scene.gateway).address], count()
    router("ip", "route", "add", *route, "mtu", "lock", 600)
    scene.sleep(0.5, 1)
    strike()
    scene.wait_until_answered()
    router("ip", "route", "del", *route)
    scene.record["fragmented"] = count() - before


@with_each_mishap
def hide_port(scene, strike):
    """It is first reached while published, to show that something listens."""
    def knock():
        with contextlib.suppress(OSError), scene.lab.connect(HIDDEN_PORT, timeout=0.2):
            return True
        return False

    with Scribe(scene) as scribe:
        scribe.ask("listen", HIDDEN_PORT)
        wait_for(knock, "the published port")
        before = set_for_group(scene, ports=[scene.server.port])
        wait_for(lambda: not knock(), "the port to be hidden")
        knocks = scene.record["knocks"] = []
        with repeating(scene, lambda: knocks.append([time.time(), knock()]), 0.01):
            strike()
        set_for_group(scene, **before)
        wait_for(knock, "the port to be published again")
