"""What the tests of views share. A lab has its own mounts, which end with it."""

import errno
import os
from contextlib import suppress
from pathlib import Path

import pytest
from evaluator import evaluate
from harness.lab import UNDERSTUDY, wait_for

needs_fuse = pytest.mark.skipif(os.geteuid() != 0 or not os.access("/dev/fuse", os.W_OK),
                                reason="mounts a FUSE file system for all users")
NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def inside(lab, path):
    """The path as the lab's machines see it."""
    return Path(f"/proc/{lab.machine('g1').pid}/root") / Path(path).relative_to("/")


def mount_types(lab, point):
    lines = Path(f"/proc/{lab.machine('g1').pid}/mounts").read_text().splitlines()
    return [line.split()[2] for line in lines if line.split()[1] == str(point)]


def mount(lab, point, *options):
    point.mkdir(exist_ok=True)
    with open(lab.folder / "mount.log", "a") as log:
        process = lab.spawn(UNDERSTUDY, "mount", "--config", lab.config, *options, point,
                            on="router", stderr=log)
    wait_for(lambda: mount_types(lab, point), "the mount")
    return process


def serve(lab, expression):
    with lab.connect(7000) as connection:
        return evaluate(connection, expression)


def error_of(action):
    """The name of the errno that it fails with, or None."""
    try:
        action()
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


def wait_for_text(file, text):
    def has_it():
        with suppress(OSError):
            return file.read_text() == text
        return False

    wait_for(has_it, f"{text} in {file}")


def checkpoints(lab):
    return {each["name"]: each["checkpoint"]["count"] for each in lab.group()["replicas"]}


def bytes_received(lab):
    """By the router itself, where operators' commands run."""
    names, values = [line.split() for line in
                     lab.run("cat", "/proc/net/netstat", on="router").stdout.splitlines()
                     if line.startswith("IpExt")]
    return int(values[names.index("InOctets")])


def source_of(lab, process, on="router"):
    """The replica that the command has received most from."""
    def find():
        lines = lab.run("ss", "-tinpOH", on=on).stdout.splitlines()
        links = [(int(line.split("bytes_received:")[1].split()[0]), line.split()[4].split(":")[0])
                 for line in lines if f"pid={process.pid}," in line and "bytes_received:" in line]
        return [each.name for each in lab.machines()
                if links and max(links)[0] > 100_000 and each.address == max(links)[1]]

    return wait_for(find, "a link to a replica")[0]
