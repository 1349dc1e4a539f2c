"""Slow or narrow disks for a lab, and a bound on what their users may cache. Needs root."""

from __future__ import annotations

import mmap
import os
import struct
import subprocess
import tempfile
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from .lab import BUILD, Lab, LabError, Word
from .servers import Server

# With the loop device's own work, a read then takes 1 ms.
READ_SECONDS = 0.0009
MOUNT = """
device=$(losetup --find --show --direct-io=on "$1")
mount -o noinit_itable "$device" "$2"
losetup -d "$device"  # Once it is unmounted.
"""


def inside(lab: Lab, path: Path) -> Path:
    """The way to it from outside the lab, which has mounts of its own."""
    return Path(f"/proc/{lab.status()['lab']['supervisor']}/root") / path.relative_to("/")


def drop_from_cache(file: Path) -> None:
    with suppress(OSError), open(file, "rb") as opened:  # Its replica may have just been wiped.
        os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class SlowDisk:
    """Mounts an ext4 image inside the lab. Any number of reads may be under way."""

    def __init__(self, lab: Lab, image: Path, point: Path) -> None:
        self._lab, self._image, self.point = lab, image, point
        self._device = point.with_name(point.name + ".device")
        self._file = tempfile.NamedTemporaryFile(prefix="understudy-disk-")
        self._file.truncate(mmap.PAGESIZE)
        self._control = mmap.mmap(self._file.fileno(), 0)
        self._server: subprocess.Popen[bytes] | None = None

    def mount(self) -> None:
        self._run("touch", self._device)
        self._server = self._lab.spawn(BUILD / "slow-drive", self._image, self._device,
                                       self._file.name, on="router", stdout=subprocess.PIPE)
        assert self._server.stdout
        with self._server.stdout as started:
            started.read()
        if self._server.poll() is not None:
            raise LabError("slow-drive did not start")
        self._run("sh", "-ec", MOUNT, "sh", self._device, self.point)

    def release_image(self) -> None:
        """Once the file system has been unmounted."""
        self._run("umount", "--lazy", self._device)
        assert self._server
        self._server.wait()

    def set_delay(self, seconds: float = READ_SECONDS) -> None:
        self._control[:8] = struct.pack("q", round(seconds * 1e6))

    def set_bandwidth(self, mb_per_second: float) -> None:
        """Reads and writes share it, in the order of their arrival. Zero lifts the limit."""
        self._control[24:32] = struct.pack("Q", round(mb_per_second * 1e6))

    def set_slices(self, milliseconds: float) -> None:
        """The bandwidth becomes a budget for each slice of time, as on a throttled disk."""
        self._control[40:48] = struct.pack("q", round(milliseconds * 1e3))

    def bytes_written(self) -> int:
        return int(struct.unpack_from("Q", self._control, 32)[0])

    def reads(self) -> int:
        return int(struct.unpack_from("Q", self._control, 8)[0])

    def bytes_read(self) -> int:
        return int(struct.unpack_from("Q", self._control, 16)[0])

    def _run(self, *command: Word) -> None:
        self._lab.run(*command, on="router")


class ColdLab:
    """Moves each replica's state, or a bare server's files, to a slow disk that lives in memory.
    Nothing of them is cached at first, and reads are quick until `slow_down`."""

    def __init__(self, lab: Lab, server: Server, gigabytes: int = 24) -> None:
        self._lab, self._gigabytes = lab, gigabytes
        self._folder = server.data.parent / "disks"
        self._folder.mkdir()
        self._root = inside(lab, Path("/"))
        self.disks: dict[str, SlowDisk] = {}
        lab.run("mount", "-t", "tmpfs", "-o", "size=100%", "disks", self._folder, on="router")
        nodes = [node for node in lab.nodes() if node.kind != "gateway"]
        names = [node.name for node in nodes]
        lab.crash(*names)
        for node in nodes:
            self._move(node.name, server.data if lab.bare else node.state_folder)
        lab.start(*names)
        lab.wait_ready()

    def slow_down(self) -> None:
        for disk in self.disks.values():
            disk.set_delay()

    def drop_caches(self) -> None:
        for disk in self.disks.values():
            self._lab.run("sync", "-f", disk.point, on="router")
            for file in self._files_on(disk):
                drop_from_cache(file)

    def wipe(self, name: str) -> None:
        self._lab.crash(name)
        self._lab.run("find", self.disks[name].point / "kept", "-mindepth", 1, "-delete",
                      on="router")

    @contextmanager
    def caches_limited(self, size: int) -> Iterator[None]:
        with caches_limited(size, [(disk, self._files_on(disk)) for disk in self.disks.values()]):
            yield

    def _files_on(self, disk: SlowDisk) -> list[Path]:
        top = self._root / disk.point.relative_to("/") / "kept"
        if not self._lab.bare:
            return [top / "volume/files"]
        return [Path(folder, name) for folder, _, names in os.walk(top) for name in names]

    def _move(self, name: str, folder: Path) -> None:
        image, point = self._folder / f"{name}.image", self._folder / name
        self._lab.run(
            "sh", "-ec",
            'mkdir "$2"; mkfs.ext4 -q -N 1200000 -E assume_storage_prezeroed "$1" "$4";'
            'mount -o loop "$1" "$2"; mv "$3" "$2/kept"; umount "$2"',
            "sh", image, point, folder, f"{self._gigabytes}G", on="router", timeout=600)
        self.disks[name] = SlowDisk(self._lab, image, point)
        self.disks[name].mount()
        way = ["mount", "--bind", "--mkdir"] if self._lab.bare else ["ln", "-s"]
        self._lab.run(*way, point / "kept", folder, on="router")


@contextmanager
def caches_limited(size: int, files: Sequence[tuple[SlowDisk, list[Path]]]) -> Iterator[None]:
    """Drops a disk's files from the page cache whenever it has given that many bytes. This is
    harsher than a full memory, which would keep the busiest blocks."""
    ended = threading.Event()

    def limit(disk: SlowDisk, paths: list[Path]) -> None:
        dropped_at = disk.bytes_read()
        while not ended.wait(0.02):
            if disk.bytes_read() - dropped_at >= size:
                dropped_at = disk.bytes_read()
                for path in paths:
                    drop_from_cache(path)

    threads = [threading.Thread(target=limit, args=each) for each in files]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        ended.set()
        for thread in threads:
            thread.join()
