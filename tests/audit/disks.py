"""Gives each replica a file system of its own, which can stick, or lose its unsynced writes.

They are ext4 on loop devices, backed by memory and mounted only inside the lab, so they end with
it. This needs root.

Such a disk keeps a direct write whether or not it was synced. A volatile one does not: its image
lies on a second ext4, whose page cache stands for the drive's own.
"""

import contextlib
import ctypes
import os
import random
import subprocess
import sys
from pathlib import Path

from .repository import SlowDisk, drop_from_cache, open_disk, refuse_writes, unmount

LOG_DISK = "-log"  # Ends the name of a machine's second disk.
# Zeroing the inode tables in the background would flush the disk's cache at any moment.
MOUNT = "loop,noinit_itable"
WRITE_AND_WAIT, PAGE, STRIPE = 7, 4096, 2 << 20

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


def write_back_some(image, chance):
    """Runs of a few pages each, so that a longer write is torn. The kernel may round each up to a
    stripe, so every other stripe is left alone."""
    write_back = ctypes.CDLL(None).sync_file_range
    write_back.argtypes = [ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint]
    end, chosen = 0, chance.randrange(2)
    with open(image, "rb") as file, contextlib.suppress(OSError):  # No data follows.
        while True:
            at = os.lseek(file.fileno(), end, os.SEEK_DATA)
            end = os.lseek(file.fileno(), at, os.SEEK_HOLE)
            while at < end:
                size = min(chance.randint(1, 8) * PAGE, STRIPE - at % STRIPE)
                if at // STRIPE % 2 == chosen:
                    write_back(file.fileno(), at, size, WRITE_AND_WAIT)
                at += size + chance.randint(1, 8) * PAGE


class Disks:
    def __init__(self, lab, folder, volatile=False, slow=False, mb_per_second=0):
        self._lab, self._folder, self.volatile = lab, folder, volatile
        self._chance = random.Random(1)
        self._refusing = set()
        self._is_slow, self._slow = slow, {}
        self._usual_rate, self._rates = mb_per_second, {}
        self._root = Path(f"/proc/{lab.status()['lab']['supervisor']}/root")
        folder.mkdir()
        self._run("mount", "-t", "tmpfs", "disks", folder)

    def adopt(self, name):
        """Moves a stopped replica's state, if it has any, to a new disk."""
        state, disk, image = self._lab.folder / name, self._folder / name, self._image(name)
        if self.volatile and not self._inside(image.parent).exists():
            self._run("sh", "-ec", 'mkdir "$1"; mkfs.ext4 -q "$1.image" 16G; '
                      f'mount -o {MOUNT} "$1.image" "$1"', "sh", image.parent)
        self._run("sh", "-ec", 'if mountpoint -q "$1"; then umount "$1"; fi; mkdir -p "$1" "$3"; '
                  'rm -f "$2"; mkfs.ext4 -q "$2" 12G', "sh", disk, image, state)
        self._release_image(name)
        self._mount(name)
        self._run("sh", "-ec", 'mv "$2" "$1/state"; ln -s "$1/state" "$2"; sync -f "$1"',
                  "sh", disk, state)

    def refuse_writes(self, name):
        """Also those that are stuck or unsynced, until `lose_unsynced_writes`."""
        if name in self._refusing:
            return
        self._refusing.add(name)
        if self.volatile:  # Now, since the image cannot be opened afterwards.
            write_back_some(self._inside(self._image(name)), self._chance)
        for layer in reversed(self._layers(name)):
            refuse_writes(self._root, layer)

    def lose_unsynced_writes(self, name):
        if self._inside(self._folder / (name + LOG_DISK)).exists():
            self.lose_unsynced_writes(name + LOG_DISK)
        self.refuse_writes(name)
        self._refusing.remove(name)
        for layer in self._layers(name):
            unmount(self._lab, layer)
            self._release_image(name)
        if self.volatile:
            cache = self._image(name).parent
            self._run("mount", "-o", MOUNT, f"{cache}.image", cache)
        self._mount(name)

    def drop_cache(self, name):
        drop_from_cache(self._inside(self._folder / name / "state/volume/files"))

    @contextlib.contextmanager
    def reads_stuck(self, *names):
        with contextlib.ExitStack() as stack:
            for name in names:
                stack.callback(self._slow[name].set_delay)
                self._slow[name].set_delay(60)
                self.drop_cache(name)
            yield

    @contextlib.contextmanager
    def narrowed(self, share, *names):
        """To that share of their bandwidth, also after a crash or a wipe."""
        self._set_rates(dict.fromkeys(names, share * self._usual_rate))
        try:
            yield
        finally:
            self._set_rates({})

    def _set_rates(self, rates):
        self._rates = rates
        for name, disk in self._slow.items():
            disk.set_bandwidth(rates.get(name, self._usual_rate))

    def _mount(self, name):
        if not self._is_slow and not self._usual_rate:
            return self._run("mount", "-o", MOUNT, self._image(name), self._folder / name)
        self._slow[name] = SlowDisk(self._lab, self._image(name), self._folder / name)
        self._slow[name].mount()
        self._set_rates(self._rates)
        if self._is_slow:
            self._slow[name].set_delay()

    def _release_image(self, name):
        if name in self._slow:
            self._slow.pop(name).release_image()

    @contextlib.contextmanager
    def stuck(self, *names):
        with contextlib.ExitStack() as stack:
            disks = [stack.enter_context(open_disk(self._root, self._folder / name))
                     for name in names]
            freezer = stack.enter_context(subprocess.Popen(
                [sys.executable, "-c", FREEZER, *map(str, disks)], pass_fds=disks,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True))
            if not freezer.stdout.readline():
                raise OSError(f"could not freeze the disk of {' or '.join(names)}")
            yield

    def _image(self, name):
        return self._folder / (f"{name}.cache/image" if self.volatile else f"{name}.image")

    def _layers(self, name):
        """Mount points, from the top down."""
        return [self._folder / name, *[self._image(name).parent] * self.volatile]

    def _inside(self, path):
        return self._root / path.relative_to("/")

    def _run(self, *command):
        self._lab.run(*command, on="router")
