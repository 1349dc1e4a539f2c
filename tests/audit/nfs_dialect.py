"""What the clients say to NFS-Ganesha in NFS 4.0, and what it must answer."""

import itertools
import struct
from collections import defaultdict

from .file_clients import BLOCK, LOG, RIVAL, File, FileScript, clock_reading, shared_faults, tag

__all__ = ["Model", "Script", "appends", "clock_reading", "parse", "shared_faults", "tag"]

(GETATTR, GETFH, LOCK, LOCKT, LOOKUP, OPEN, OPEN_CONFIRM, PUTFH, PUTROOTFH, READ, SETCLIENTID,
 SETCLIENTID_CONFIRM, WRITE) = 9, 10, 12, 13, 15, 18, 20, 22, 24, 25, 35, 36, 38
DENIED, WRITE_LOCK, LAST_FRAGMENT = 10010, 2, 1 << 31
# A call of COMPOUND, as root. What follows the number in an accepted reply has five words.
CALL = struct.pack("!14I", 0, 2, 100003, 4, 1, 1, 20, *[0] * 7)
ACCEPTED = struct.pack("!5I", 1, 0, 0, 0, 0)
SIZE_INODE_AND_TIME = (2, 1 << 4 | 1 << 20, 1 << 21)
RESULT = 28  # Where a reply's second operation has its results.


def words(*numbers):
    return struct.pack(f"!{len(numbers)}I", *numbers)


def opaque(data):
    return words(len(data)) + data + bytes(-len(data) % 4)


def split_opaque(data):
    """Returns the value at the start, and the rest."""
    size, = struct.unpack_from("!I", data)
    return data[4:4 + size], data[4 + size + -size % 4:]


def parse(buffer, at=0):
    """Returns ((compound, number), end), or None if the buffer ends first."""
    record, mark = b"", 0
    while not mark & LAST_FRAGMENT:
        if len(buffer) < at + 4:
            return None
        mark, = struct.unpack_from("!I", buffer, at)
        if (size := mark & ~LAST_FRAGMENT) > 1 << 17:
            raise ValueError(f"no message has {size} bytes")
        if len(buffer) < (end := at + 4 + size):
            return None
        record, at = record + buffer[at + 4:end], end
    for header in CALL, ACCEPTED:
        if record.startswith(header, 4):
            return (record[4 + len(header):], record[:4]), at
    raise ValueError(f"no message starts with {record[:24]}")


def on_a_file(compound):
    """Returns a request's file handle, and the operation that follows with its arguments."""
    if compound[12:16] != words(PUTFH):
        return None, None, b""
    handle, rest = split_opaque(compound[16:])
    return handle, int.from_bytes(rest[:4], "big"), rest[4:]


class Script(FileScript):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        # The server caches replies by address and number, and the recorder reuses its ports.
        self._numbers = itertools.count(self._random.getrandbits(31))
        self._client = self._folder = None
        self._files, self._states = {}, {}

    def visit(self):
        yield [self._compound(words(SETCLIENTID, 0, 0) + opaque(self._name.encode()) + words(0)
                              + opaque(b"tcp") + opaque(b"127.0.0.1.0.0") + words(0))]
        self._client = self._heard[0][20:28]
        yield [self._compound(words(SETCLIENTID_CONFIRM) + self._heard[0][20:36])]
        path = [words(LOOKUP) + opaque(name.encode()) for name in self._export.split("/") if name]
        yield [self._compound(words(PUTROOTFH), *path, words(GETFH))]
        self._folder = words(PUTFH) + self._heard[0][RESULT + 8 * len(path):]

    def _compound(self, *operations):
        record = (words(next(self._numbers)) + CALL + words(0, 0, len(operations))
                  + b"".join(operations))
        return words(LAST_FRAGMENT | len(record)) + record

    def _owner(self, handle):
        return self._client + opaque(words(handle))

    def _open(self, handle):
        """Each file has an owner of its own. A rival needs no open file to test a lock."""
        if handle == RIVAL:
            return
        guarded_creation = words(1, 1, 0, 0, 0) + opaque(self._file_name(handle).encode())
        yield [self._compound(self._folder,
                              words(OPEN, 0, 3, 0) + self._owner(handle) + guarded_creation)]
        opened = self._heard[0][RESULT:RESULT + 16]
        yield [self._compound(self._folder,
                              words(LOOKUP) + opaque(self._file_name(handle).encode()),
                              words(GETFH))]
        self._files[handle] = words(PUTFH) + self._heard[0][RESULT + 8:]
        yield [self._compound(self._files[handle], words(OPEN_CONFIRM) + opened + words(1))]
        self._states[handle] = self._heard[0][RESULT:]

    def _lock(self, handle):
        if handle == RIVAL:
            return self._compound(self._files[LOG],
                                  words(LOCKT, WRITE_LOCK, 0, 0, 0, 1) + self._owner(RIVAL))
        return self._compound(self._files[handle], words(LOCK, WRITE_LOCK, 0, 0, 0, 0, 1, 1, 2)
                              + self._states[handle] + words(0) + self._owner(handle))

    def _stat(self, handle):
        return self._compound(self._files[handle], words(GETATTR, *SIZE_INODE_AND_TIME))

    def _write(self, handle, offset, data):
        return self._compound(self._files[handle], words(WRITE) + self._states[handle]
                              + words(0, offset, 0) + opaque(data))

    def _read(self, handle, offset):
        return self._compound(self._files[handle],
                              words(READ) + self._states[handle] + words(0, offset, BLOCK))


class Model:
    def __init__(self):
        self._files, self._boot = defaultdict(File), None

    def accepts(self, request, reply):
        handle, operation, arguments = on_a_file(request[0])
        file, answer = self._files[handle], reply[0][RESULT:]
        if reply[0][:4] != words(DENIED * (operation == LOCKT)):
            return False
        if operation == GETATTR:
            size, inode, *modified = struct.unpack("!QQqI", answer[-28:])
            return file.accepts_attributes(inode, size, *modified)
        if operation == READ:
            return answer[4:] == opaque(file.read(*struct.unpack_from("!QI", arguments, 16)))
        if operation == WRITE:
            data, _ = split_opaque(arguments[28:])
            file.write(*struct.unpack_from("!Q", arguments, 16), data)
            self._boot = self._boot or answer[8:]  # Another would say that writes were lost.
            return answer[:4] == words(len(data)) and answer[8:] == self._boot
        return True


def appends(exchanges):
    """Yields (file name, exchange, bytes) for each of one client's writes to its LOG, in order."""
    logs = {}
    for each in exchanges:
        handle, operation, arguments = on_a_file(each.request[0])
        if operation == LOOKUP and each.reply and (found := each.reply[0][RESULT + 8:]):
            if (name := split_opaque(arguments)[0].decode()).endswith(f"-{LOG}"):
                logs[split_opaque(found)[0]] = name
        elif operation == WRITE and handle in logs:
            yield logs[handle], each, split_opaque(arguments[28:])[0]
