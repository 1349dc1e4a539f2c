"""What the clients say to Samba in SMB 3.0, as guests, and what it must answer."""

import itertools
import struct
from collections import defaultdict

from .file_clients import BLOCK, LOG, RIVAL, File, FileScript, clock_reading, shared_faults, tag

__all__ = ["Model", "Script", "appends", "clock_reading", "parse", "shared_faults", "tag"]

NEGOTIATE, SESSION_SETUP, TREE_CONNECT, CREATE, READ, WRITE, LOCK, QUERY_INFO = (
    0, 1, 3, 5, 8, 9, 10, 16)
PENDING, END_OF_FILE, MORE_PROCESSING, NOT_GRANTED = 0x103, 0xc0000011, 0xc0000016, 0xc0000055
HEADER = struct.Struct("<4sHHIHHIIQIIQ16x")
OPEN_EXISTING, CREATE_NEW = 1, 2
EXCLUSIVE_AT_ONCE = 0x12
ANONYMOUS = struct.pack("<I", 0xa05)  # With Unicode and NTLM.
LOG_IN = [b"NTLMSSP\0\1\0\0\0" + ANONYMOUS + bytes(16),
          b"NTLMSSP\0\3\0\0\0" + struct.pack("<4xI", 64) * 6 + ANONYMOUS]
FILE_IN_REQUEST, FILE_CREATED = slice(16, 32), slice(64, 80)


def parse(buffer, at=0):
    """Returns ((command, number, body, status, (tree, session)), end), or None if the buffer ends
    first. It skips interim replies."""
    while len(buffer) >= at + 4 + HEADER.size:
        end = at + 4 + int.from_bytes(buffer[at:at + 4], "big")
        magic, _, _, status, command, _, _, _, number, _, *ids = HEADER.unpack_from(buffer, at + 4)
        if magic != b"\xfeSMB" or end - at > 1 << 17:
            raise ValueError(f"no message starts with {bytes(buffer[at:at + 8])}")
        if len(buffer) < end:
            break
        if status != PENDING:
            return (command, number, bytes(buffer[at + 4 + HEADER.size:end]), status, ids), end
        at = end
    return None


class Script(FileScript):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._numbers, self._ids, self._files = itertools.count(), (0, 0), {}

    def visit(self):
        yield [self._message(NEGOTIATE, struct.pack("<HHH6x16s8xH", 36, 1, 1, bytes(16), 0x300))]
        for token in LOG_IN:
            yield [self._message(SESSION_SETUP, struct.pack("<HxB8xHH8x", 25, 1, 88, len(token)),
                                 token)]
            self._ids = self._heard[4]
        path = rf"\\server\{self._export}".encode("utf-16le")
        yield [self._message(TREE_CONNECT, struct.pack("<H2xHH", 9, 72, len(path)), path)]
        self._ids = self._heard[4]

    def _message(self, command, *parts):
        message = HEADER.pack(b"\xfeSMB", HEADER.size, 1, 0, command, 256, 0, 0,
                              next(self._numbers), 0, *self._ids) + b"".join(parts)
        return struct.pack("!I", len(message)) + message

    def _open(self, handle):
        name = self._file_name(handle).encode("utf-16le")
        yield [self._message(CREATE, struct.pack(
            "<H2xI16xIIIIIHH8x", 57, 2, 0xc0000000, 0x80, 7,
            OPEN_EXISTING if handle == RIVAL else CREATE_NEW, 0x40, 120, len(name)), name)]
        self._files[handle] = self._heard[2][FILE_CREATED]

    def _lock(self, handle):
        """Of a byte beyond the data, since SMB's locks also refuse reads."""
        return self._message(LOCK, struct.pack("<HH4x16sQQI4x", 48, 1, self._files[handle],
                                               1 << 40, 1, EXCLUSIVE_AT_ONCE))

    def _stat(self, handle):
        return self._message(QUERY_INFO, struct.pack("<HBBI16x16sx", 41, 1, 18, 4096,
                                                     self._files[handle]))

    def _write(self, handle, offset, data):
        return self._message(WRITE, struct.pack("<HHIQ16s16x", 49, 112, len(data), offset,
                                                self._files[handle]), data)

    def _read(self, handle, offset):
        return self._message(READ, struct.pack("<H2xIQ16s17x", 49, BLOCK, offset,
                                               self._files[handle]))


class Model:
    def __init__(self):
        self._files, self._locked = defaultdict(File), False

    def accepts(self, request, reply):
        (command, _, body, *_), (answered, _, answer, status, _) = request, reply
        if answered != command:
            return False
        if command == LOCK:
            expected, self._locked = NOT_GRANTED * self._locked, True
            return status == expected
        if command == QUERY_INFO:  # Samba keeps times of its own.
            size, inode = struct.unpack_from("<56xQ8xQ", answer)
            return not status and self._files[body[24:40]].accepts_attributes(inode, size)
        if command in (READ, WRITE):
            count, offset = struct.unpack_from("<IQ", body, 4)
            file = self._files[body[FILE_IN_REQUEST]]
            if command == READ:
                data = file.read(offset, count)
                return (status, answer[16:]) == (0 if data else END_OF_FILE, data)
            file.write(offset, body[48:])
            return not status and answer[4:8] == body[4:8]
        return status in (0, MORE_PROCESSING * (command == SESSION_SETUP))


def appends(exchanges):
    """Yields (file name, exchange, bytes) for each of one client's writes to its LOG, in order."""
    log = None
    for each in exchanges:
        command, _, body, *_ = each.request
        if command == CREATE and each.reply and not log:
            if (name := body[56:].decode("utf-16le")).endswith(f"-{LOG}"):
                log = each.reply[2][FILE_CREATED]
        elif command == WRITE and body[FILE_IN_REQUEST] == log:
            yield name, each, body[48:]
