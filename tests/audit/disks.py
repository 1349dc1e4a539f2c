"""Gives each replica a file system of its own, which can stick, or lose its unsynced writes.

They are ext4 on loop devices, backed by memory and mounted only inside the lab, so they end with
it. This needs root.
"""

import contextlib
import fcntl
import os
import struct
import subprocess
import sys
from pathlib import Path

LOOP_MAJOR = 7
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587d, 2

# A process of its own, which thaws when its input closes, so that no disk stays frozen.
FREEZER = """
import concurrent.futures, contextlib, fcntl, sys
FIFREEZE, FITHAW = 0xc0045877, 0xc0045878
def freeze(disk):
    fcntl.ioctl(disk, FIFREEZE)
    frozen.callback(fcntl.ioctl, disk, FITHAW)
with contextlib.ExitStack() as frozen, concurrent.futures.ThreadPoolExecutor() as pool:
    list(pool.map(freeze, map(int, sys.argv[1:])))
    print(flush=True)
    sys.stdin.read()
"""


class Disks:
    def __init__(self, lab, folder):
        self._lab, self._folder = lab, folder
        self._root = Path(f"/proc/{lab.status()['lab']['supervisor']}/root")
        folder.mkdir()
        self._run("mount", "-t", "tmpfs", "disks", folder)

    def adopt(self, name):
        """Moves a stopped replica's state, if it has any, to a new disk."""
        state, disk, image = self._lab.folder / name, self._folder / name, self._image(name)
        self._run("sh", "-ec", 'if mountpoint -q "$1"; then umount "$1"; fi; mkdir -p "$1" "$3"; '
                  'rm -f "$2"; mkfs.ext4 -q "$2" 12G; mount -o loop "$2" "$1"; '
                  'mv "$3" "$1/state"; ln -s "$1/state" "$3"; sync -f "$1"',
                  "sh", disk, image, state)

    def refuse_writes(self, name):
        """Also those that are stuck or unsynced, until `lose_unsynced_writes`."""
        with self._open(name) as disk:
            fcntl.ioctl(disk, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))

    def lose_unsynced_writes(self, name):
        self.refuse_writes(name)
        # The killed processes may take a moment to let go of their files.
        self._run("sh", "-ec", 'for _ in $(seq 100); do umount "$1" && break; sleep 0.05; done; '
                  'mount -o loop "$2" "$1"', "sh", self._folder / name, self._image(name))

    @contextlib.contextmanager
    def stuck(self, *names):
        with contextlib.ExitStack() as stack:
            disks = [stack.enter_context(self._open(name)) for name in names]
            freezer = stack.enter_context(subprocess.Popen(
                [sys.executable, "-c", FREEZER, *map(str, disks)], pass_fds=disks,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True))
            if not freezer.stdout.readline():
                raise OSError(f"could not freeze the disk of {' or '.join(names)}")
            yield

    @contextlib.contextmanager
    def _open(self, name):
        disk = os.open(self._root / (self._folder / name).relative_to("/"), os.O_RDONLY)
        try:
            # On the bare mount point, these calls would stop the host's own file system.
            if os.major(os.fstat(disk).st_dev) != LOOP_MAJOR or (
                    os.fstat(disk).st_dev == self._folder.stat().st_dev):
                raise OSError(f"the disk of {name} is not mounted")
            yield disk
        finally:
            os.close(disk)

    def _image(self, name):
        return self._folder / f"{name}.image"

    def _run(self, *command):
        self._lab.run(*command, on="router")
