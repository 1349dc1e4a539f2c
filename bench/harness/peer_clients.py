"""One client's requests, spoken directly, so that no store pays for a slower client library."""

from __future__ import annotations

import os
import socket
import struct
from pathlib import Path
from typing import Protocol


class Store(Protocol):
    def put(self, key: str, value: bytes) -> None:
        """Returns once the value is durable."""

    def get(self, key: str) -> bytes: ...


class Connected:
    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.send = connection.sendall
        self.replies = connection.makefile("rb")


class Redis(Connected):
    def _ask(self, *words: bytes) -> bytes:
        self.send(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%b\r\n" % (len(word), word)
                                                     for word in words))
        return self.replies.readline()

    def put(self, key: str, value: bytes) -> None:
        assert self._ask(b"SET", key.encode(), value) == b"+OK\r\n", "Redis refused a value"

    def get(self, key: str) -> bytes:
        return self.replies.read(int(self._ask(b"GET", key.encode())[1:]) + 2)[:-2]


def protobuf_field(number: int, value: bytes) -> bytes:
    """Of less than 16 KiB."""
    size = len(value)
    return bytes([number << 3 | 2, *([size] if size < 128 else [size & 127 | 128, size >> 7])]
                 ) + value


def last_protobuf_field(message: bytes, wanted: int) -> bytes:
    at, found = 0, b""

    def number() -> int:
        nonlocal at
        value = shift = 0
        while True:
            value |= (message[at] & 127) << shift
            at, shift = at + 1, shift + 7
            if message[at - 1] < 128:
                return value

    while at < len(message):
        tag, size = number(), number()
        if tag & 7 == 2:
            found = message[at:at + size] if tag >> 3 == wanted else found
            at += size
    return found


class Etcd(Connected):
    """gRPC over HTTP/2, one call at a time."""

    DATA, HEADERS, SETTINGS, PING, WINDOW_UPDATE = 0, 1, 4, 6, 8
    END_STREAM = ACKNOWLEDGES = 1
    END_HEADERS = 4

    def __init__(self, connection: socket.socket) -> None:
        super().__init__(connection)
        self.stream = -1
        self.send(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + self._frame(self.SETTINGS, 0, 0, b"")
                  + self._frame(self.WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30)))
        self._read_frame()

    @staticmethod
    def _frame(kind: int, flags: int, stream: int, body: bytes) -> bytes:
        return struct.pack(">IBI", len(body) << 8 | kind, flags, stream) + body

    def _read_frame(self) -> tuple[int, int, bytes]:
        head, flags, _ = struct.unpack(">IBI", self.replies.read(9))
        kind, body = head & 255, self.replies.read(head >> 8)
        if kind in (self.SETTINGS, self.PING) and not flags & self.ACKNOWLEDGES:
            self.send(self._frame(kind, self.ACKNOWLEDGES, 0, body * (kind == self.PING)))
        return kind, flags, body

    def _call(self, method: str, request: bytes) -> bytes:
        self.stream += 2
        headers = b"".join(
            b"\0%c%b%c%b" % (len(name), name.encode(), len(value), value.encode())
            for name, value in ((":method", "POST"), (":scheme", "http"), (":authority", "etcd"),
                                (":path", f"/etcdserverpb.KV/{method}"), ("te", "trailers"),
                                ("content-type", "application/grpc")))
        self.send(self._frame(self.HEADERS, self.END_HEADERS, self.stream, headers) + self._frame(
            self.DATA, self.END_STREAM, self.stream, struct.pack(">BI", 0, len(request)) + request))
        reply = b""
        while True:
            kind, flags, body = self._read_frame()
            reply += body * (kind == self.DATA)
            if kind == self.HEADERS and flags & self.END_STREAM:
                assert reply, f"etcd refused a {method}"
                return reply[5:]

    def put(self, key: str, value: bytes) -> None:
        self._call("Put", protobuf_field(1, key.encode()) + protobuf_field(2, value))

    def get(self, key: str) -> bytes:
        reply = self._call("Range", protobuf_field(1, key.encode()))
        return last_protobuf_field(last_protobuf_field(reply, 2), 5)


def counted(text: str) -> bytes:
    return struct.pack("<H", len(text)) + text.encode()


class Diod(Connected):
    """A put is an editor's save: create, write, fsync and close, and rename over the old file."""

    OPEN, CREATE, RENAME, FSYNC, VERSION, ATTACH, WALK, READ, WRITE, CLUNK = (
        12, 14, 20, 50, 100, 104, 110, 116, 118, 120)
    ROOT, FILE = 0, 1

    def __init__(self, connection: socket.socket, export: Path) -> None:
        super().__init__(connection)
        self._ask(self.VERSION, struct.pack("<I", 1 << 16), counted("9P2000.L"))
        self._ask(self.ATTACH, struct.pack("<Ii", self.ROOT, -1), counted("root"),
                  counted(str(export)), bytes(4))

    def _ask(self, kind: int, *parts: bytes) -> bytes:
        body = b"".join(parts)
        tag = 0xffff if kind == self.VERSION else 0
        self.send(struct.pack("<IBH", len(body) + 7, kind, tag) + body)
        size, answer, _ = struct.unpack("<IBH", self.replies.read(7))
        reply = self.replies.read(size - 7)
        assert answer == kind + 1, f"diod refused a request of type {kind}: {reply!r}"
        return reply

    def _walk(self, *names: str) -> None:
        self._ask(self.WALK, struct.pack("<IIH", self.ROOT, self.FILE, len(names)),
                  *map(counted, names))

    def put(self, key: str, value: bytes) -> None:
        file = struct.pack("<I", self.FILE)
        self._walk()
        self._ask(self.CREATE, file, counted(f"{key}.new"),
                  struct.pack("<III", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644, 0))
        self._ask(self.WRITE, file, struct.pack("<QI", 0, len(value)), value)
        self._ask(self.FSYNC, file, bytes(4))
        self._ask(self.CLUNK, file)
        self._walk(f"{key}.new")
        self._ask(self.RENAME, file, struct.pack("<I", self.ROOT), counted(key))
        self._ask(self.CLUNK, file)

    def get(self, key: str) -> bytes:
        self._walk(key)
        self._ask(self.OPEN, struct.pack("<II", self.FILE, os.O_RDONLY))
        value = self._ask(self.READ, struct.pack("<IQI", self.FILE, 0, 1 << 15))[4:]
        self._ask(self.CLUNK, struct.pack("<I", self.FILE))
        return value


class Mounted:
    """The same save, in a folder."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def put(self, key: str, value: bytes) -> None:
        with open(self.folder / f"{key}.new", "xb", buffering=0) as file:
            file.write(value)
            os.fsync(file)
        os.rename(self.folder / f"{key}.new", self.folder / key)

    def get(self, key: str) -> bytes:
        return (self.folder / key).read_bytes()
