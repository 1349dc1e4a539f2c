"""Serves the Redis commands of the audit's clients from mapped files, in a process for each client.

A file starts with its value's length. Changes go through the mapping, and whole values are read
back by turns through it, through a private mapping and by a call.
"""

import fcntl
import mmap
import os
import random
import signal
import socket
import time

PORT, HEADER = 6379, 8


class Value:
    def __init__(self, key):
        self.file = os.open(key, os.O_RDWR | os.O_CREAT, 0o644)
        os.posix_fallocate(self.file, 0, HEADER)
        self._mapping = mmap.mmap(self.file, 0)

    @property
    def number(self):
        return int.from_bytes(self._mapping[:HEADER], "little")

    @number.setter
    def number(self, value):
        self._mapping[:HEADER] = value.to_bytes(HEADER, "little")

    def write(self, offset, data):
        end = HEADER + offset + len(data)
        if not end <= len(self._mapping) <= end + 10_000:
            self._mapping.resize(end + 1000)
        self._mapping[HEADER + offset:end] = data
        self.number = offset + len(data)
        return self.number

    def read(self):
        way = random.randrange(3)
        if way == 0:
            return os.pread(self.file, self.number, HEADER)
        if way == 1:
            return self._mapping[HEADER:HEADER + self.number]
        with mmap.mmap(self.file, 0, mmap.MAP_PRIVATE) as private:
            private[:HEADER] = b"\xff" * HEADER  # This must reach nobody.
            return private[HEADER:HEADER + self.number]


def run(values, verb, key=None, *words):
    if verb == b"TIME":
        return [b"%d" % part for part in divmod(time.time_ns() // 1000, 1_000_000)]
    if verb == b"CLIENT":
        return os.getpid()
    value = values[key] = values.get(key) or Value(key)
    match verb:
        case b"APPEND":
            return value.write(value.number, words[0])
        case b"SET":
            value.write(0, words[0])
            return "OK"
        case b"GET":
            return value.read()
        case b"GETRANGE":
            return value.read()[int(words[0]):]
        case b"INCR":
            fcntl.flock(value.file, fcntl.LOCK_EX)
            value.number = count = value.number + 1
            fcntl.flock(value.file, fcntl.LOCK_UN)
            return count
        case b"SADD":
            value.write(value.number, b" ".join((b"", *words)))
            return len(words)
        case b"SPOP":
            members = value.read().split()
            popped = members.pop(random.randrange(len(members)))
            value.write(0, b" ".join(members))
            return popped
        case b"SMEMBERS":
            return value.read().split()


def encode(reply):
    if isinstance(reply, list):
        return b"*%d\r\n" % len(reply) + b"".join(map(encode, reply))
    if isinstance(reply, bytes):
        return b"$%d\r\n%s\r\n" % (len(reply), reply)
    return f"{':' if isinstance(reply, int) else '+'}{reply}\r\n".encode()


def serve(client):
    values, requests = {}, client.makefile("rb")
    for line in requests:
        words = [requests.read(int(requests.readline()[1:]) + 2)[:-2] for _ in range(int(line[1:]))]
        client.sendall(encode(run(values, *words)))


def main():
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    listener = socket.create_server(("", PORT), backlog=1000)
    while True:
        with listener.accept()[0] as client:
            if os.fork() == 0:
                try:
                    listener.close()
                    serve(client)
                finally:
                    os._exit(0)


if __name__ == "__main__":
    main()
