"""A client of call_server.c."""

import hashlib
import os
import stat
import struct
import subprocess
from pathlib import Path

NUMBERS = dict(remember=-1, store=-2, open=2, close=3, lstat=6, lseek=8, mmap=9, pread=17,
               pwrite=18, truncate=76, rename=82, mkdir=83, link=86, unlink=87, symlink=88,
               readlink=89, chmod=90, lchown=94, getuid=102, mknod=133, statfs=137, lsetxattr=189,
               lgetxattr=192, llistxattr=195, getdents64=217, utimensat=280)
PIECE = 1 << 16


def build_call_server(program):
    subprocess.run(["gcc", "-O1", "-static", "-nostdlib", "-ffreestanding", "-fno-stack-protector",
                    "-s", "-o", program, Path(__file__).with_name("call_server.c")], check=True)
    return program


class CallClient:
    """Paths start from the server's working directory."""

    def __init__(self, lab, group=0):
        self.connection = lab.connect(7000, group, timeout=30)
        self._input = self.connection.makefile("rb")

    def close(self):
        self._input.close()
        self.connection.close()

    def send(self, name, *arguments, wanted=0):
        """Text and bytes are passed by address. `...` is room for the `wanted` bytes of output."""
        numbers, in_buffer, sent = [], 0, b""
        for place, argument in enumerate(arguments):
            if isinstance(argument, int):
                numbers.append(argument)
                continue
            in_buffer |= 1 << place
            numbers.append(0 if argument is ... else len(sent))
            if argument is not ...:
                sent += argument.encode() + b"\0" if isinstance(argument, str) else argument
        numbers += [0] * (6 - len(numbers))
        self.connection.sendall(
            struct.pack("10q", NUMBERS[name], *numbers, in_buffer, len(sent), wanted) + sent)

    def call(self, name, *arguments, wanted=0):
        self.send(name, *arguments, wanted=wanted)
        result, = struct.unpack("q", self._input.read(8))
        self.output = self._input.read(wanted)
        if result < 0:
            raise OSError(-result, f"{name}: {os.strerror(-result)}")
        return result

    def fetch(self, name, *arguments, wanted=PIECE):
        """For calls that return how much output they gave."""
        size = self.call(name, *arguments, wanted=wanted)
        return self.output[:size]

    def write(self, path, content, offset=0):
        file = self.call("open", path, os.O_WRONLY | os.O_CREAT, 0o644)
        assert self.call("pwrite", file, content, len(content), offset) == len(content)
        self.call("close", file)

    def read(self, path, offset=0, size=PIECE):
        file = self.call("open", path, os.O_RDONLY)
        content = self.fetch("pread", file, ..., size, offset, wanted=size)
        self.call("close", file)
        return content

    def survey(self, path="."):
        """All that can be known of a tree, but for its access times, as plain data."""
        self.call("lstat", path, ..., wanted=144)
        inode, links, mode, user, group, device, size, *times = struct.unpack(
            "8xQQIII4xQq32x4q24x", self.output)
        names = self.fetch("llistxattr", path, ..., PIECE).decode().split("\0")[:-1]
        found = dict(inode=inode, links=links, mode=oct(mode), user=user, group=group,
                     device=device, size=size, modified=times[:2], changed=times[2:],
                     attributes={name: self.fetch("lgetxattr", path, name, ..., PIECE).hex()
                                 for name in names})
        tree = {path: found}
        if stat.S_ISLNK(mode):
            found["target"] = self.fetch("readlink", path, ..., PIECE).decode()
        elif stat.S_ISREG(mode):
            found["extents"] = self._extents(path, size)
        elif stat.S_ISDIR(mode):
            for name in self._list(path):
                tree |= self.survey(os.path.normpath(f"{path}/{name}"))
        return tree

    def _extents(self, path, size):
        """Each run of data: its start, its end and its SHA-256."""
        file = self.call("open", path, os.O_RDONLY)
        extents, end = [], 0
        while end < size:
            try:
                start = self.call("lseek", file, end, os.SEEK_DATA)
            except OSError:
                break
            end, digest = self.call("lseek", file, start, os.SEEK_HOLE), hashlib.sha256()
            for offset in range(start, end, PIECE):
                digest.update(self.fetch("pread", file, ..., min(PIECE, end - offset), offset))
            extents.append([start, end, digest.hexdigest()])
        self.call("close", file)
        return extents

    def _list(self, path):
        folder, names = self.call("open", path, os.O_RDONLY), []
        while records := self.fetch("getdents64", folder, ..., PIECE):
            while records:
                names.append(records[19:records.index(0, 19)].decode())
                records = records[struct.unpack_from("H", records, 16)[0]:]
        self.call("close", folder)
        return sorted(set(names) - {".", ".."})
