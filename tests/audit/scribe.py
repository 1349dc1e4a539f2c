"""Runs inside the group, by `understudy exec`, and answers each line of its input with one."""

import errno
import mmap
import os
import socket
import sys

kept = []


def append(path, value, size):
    """Answers with how much the file took."""
    with open(path, "ab", buffering=0) as file:
        return file.write(bytes([int(value)]) * int(size))


def overwrite(path, version, lines):
    """All at once: odd versions by a call, and even ones through a mapping."""
    data = b"%15d\n" % int(version) * int(lines)
    with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o644), "r+b", buffering=0) as file:
        if int(version) % 2:
            return file.write(data)
        with mmap.mmap(file.fileno(), 0) as mapping:
            return mapping.write(data)


def read(path):
    with open(path) as file:
        return " ".join(sorted(set(file.read().split())))


def listen(port):
    kept.append(socket.create_server(("", int(port)), backlog=1000))


def reserve(size):
    mmap.mmap(-1, int(size), flags=mmap.MAP_PRIVATE).close()


def touch(size):
    b"x" * int(size)


for verb, *words in map(str.split, sys.stdin):
    try:
        print(globals()[verb](*words), flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
