"""many_sessions.py ADDRESS FOLDER FIRST_PORT COUNT: opens that many 9P sessions with diod. For each
line of input, every one of them asks for the folder's attributes, and their number is printed."""

import resource
import socket
import struct
import sys

BATCH = 250
VERSION, ATTACH, GETATTR = 100, 104, 24
NONE = 0xFFFFFFFF


def text(word):
    return struct.pack("<H", len(word)) + word.encode()


def ask(clients, kind, body):
    for start in range(0, len(clients), BATCH):
        for client in clients[start:start + BATCH]:
            client.sendall(struct.pack("<IBH", 7 + len(body), kind, 0) + body)
        for client in clients[start:start + BATCH]:
            size, answer = struct.unpack("<IB", client.recv(5, socket.MSG_WAITALL))
            assert answer == kind + 1 and len(client.recv(size - 5, socket.MSG_WAITALL)) == size - 5


def main(address, folder, first_port, count):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    clients = []
    for port in range(int(first_port), int(first_port) + int(count)):
        clients.append(socket.create_connection((address, 564), source_address=("", port)))
    ask(clients, VERSION, struct.pack("<I", 8192) + text("9P2000.L"))
    ask(clients, ATTACH, struct.pack("<II", 1, NONE) + text("root") + text(folder) + bytes(4))
    for _ in sys.stdin:
        ask(clients, GETATTR, struct.pack("<IQ", 1, 0x7FF))
        print(len(clients), flush=True)


main(*sys.argv[1:])
