"""What the clients say to diod in 9P2000.L, and what it must answer."""

import itertools
import os
import struct
from collections import defaultdict

from .file_clients import (BLOCK, LOG, RIVAL, ROOT, File, FileScript, clock_reading, shared_faults,
                           tag)

__all__ = ["Model", "Script", "appends", "clock_reading", "parse", "shared_faults", "tag"]

OPEN, CREATE, GETATTR, LOCK, VERSION, ATTACH, WALK, READ, WRITE = (
    12, 14, 24, 52, 100, 104, 110, 116, 118)
GRANTED, BLOCKED = b"\0", b"\1"


def text(value):
    return struct.pack("<H", len(value)) + value.encode()


def parse(buffer, at=0):
    """Returns ((type, tag, body), end), or None if the buffer ends first."""
    if len(buffer) < at + 7:
        return None
    size, kind, number = struct.unpack_from("<IBH", buffer, at)
    if not 7 <= size <= 1 << 16:
        raise ValueError(f"no message has {size} bytes")
    if len(buffer) < at + size:
        return None
    return (kind, number, bytes(buffer[at + 7:at + size])), at + size


class Script(FileScript):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._tags = itertools.cycle(range(0xffff))

    def visit(self):
        return [[self._message(VERSION, struct.pack("<I", 1 << 16), text("9P2000.L"))],
                [self._message(ATTACH, struct.pack("<Ii", ROOT, -1), text("root"),
                               text(self._export), bytes(4))]]

    def _message(self, kind, *parts):
        body = b"".join(parts)
        number = 0xffff if kind == VERSION else next(self._tags)
        return struct.pack("<IBH", len(body) + 7, kind, number) + body

    def _open(self, handle):
        """With O_APPEND, a write to LOG that ran twice shows."""
        name = text(self._file_name(handle))
        if handle == RIVAL:
            yield [self._message(WALK, struct.pack("<IIH", ROOT, RIVAL, 1), name)]
            yield [self._message(OPEN, struct.pack("<II", RIVAL, os.O_RDWR))]
        else:
            flags = os.O_RDWR | os.O_CREAT | os.O_EXCL | os.O_APPEND * (handle == LOG)
            yield [self._message(WALK, struct.pack("<IIH", ROOT, handle, 0))]
            yield [self._message(CREATE, struct.pack("<I", handle), name,
                                 struct.pack("<III", flags, 0o644, 0))]

    def _lock(self, handle):
        return self._message(LOCK, struct.pack("<IBIQQI", handle, 1, 0, 0, 0, handle), text("c"))

    def _stat(self, handle):
        return self._message(GETATTR, struct.pack("<IQ", handle, 0x7ff))

    def _write(self, handle, offset, data):
        return self._message(WRITE, struct.pack("<IQI", handle, offset, len(data)), data)

    def _read(self, handle, offset):
        return self._message(READ, struct.pack("<IQI", handle, offset, BLOCK))


class Model:
    def __init__(self):
        self._files = defaultdict(File)

    def accepts(self, request, reply):
        (kind, _, body), (reply_kind, _, answer) = request, reply
        if reply_kind != kind + 1:
            return False
        handle, = struct.unpack_from("<I", body)
        if kind == LOCK:
            return answer == (GRANTED if handle == LOG else BLOCKED)
        if kind == GETATTR:
            return self._files[handle].accepts_attributes(
                *struct.unpack_from("<13xQ28xQ32xQQ", answer))
        if kind in (READ, WRITE):
            offset, count = struct.unpack_from("<QI", body, 4)
            if kind == READ:
                data = self._files[handle].read(offset, count)
                return answer == struct.pack("<I", len(data)) + data
            self._files[handle].write(offset, body[16:])
            return answer == struct.pack("<I", count)
        return True


def appends(exchanges):
    """Yields (file name, exchange, bytes) for each of one client's writes to its LOG, in order."""
    for each in exchanges:
        kind, _, body = each.request
        if kind in (CREATE, WRITE) and struct.unpack_from("<I", body) == (LOG,):
            if kind == CREATE:
                name = body[6:-12].decode()
            else:
                yield name, each, body[16:]
