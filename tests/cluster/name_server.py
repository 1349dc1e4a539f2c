"""A name server for tests, on UDP and TCP. It prints each query's transport and first label.

Every name has the address 192.0.2.7. The first label can ask for trouble: `large` is truncated over
UDP, `slow` is answered after a second, `late` after eight, and `silent` never.
"""

import socket
import socketserver
import struct
import sys
import threading
import time

ANSWER, TRUNCATED = 0x8180, 0x0200
RECORD = struct.pack("!HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton("192.0.2.7")


def reply_to(query, transport):
    label = query[13:13 + query[12]].decode()
    sys.stdout.write(f"{transport} {label}\n")
    sys.stdout.flush()
    if label == "silent":
        return b""
    time.sleep({"slow": 1, "late": 8}.get(label, 0))
    question = query[12:query.index(0, 12) + 5]
    if (label, transport) == ("large", "udp"):
        return query[:2] + struct.pack("!5H", ANSWER | TRUNCATED, 1, 0, 0, 0) + question
    return query[:2] + struct.pack("!5H", ANSWER, 1, 1, 0, 0) + question + RECORD


class Datagrams(socketserver.BaseRequestHandler):
    def handle(self):
        query, channel = self.request
        if reply := reply_to(query, "udp"):
            channel.sendto(reply, self.client_address)


class Stream(socketserver.StreamRequestHandler):
    def handle(self):
        reply = reply_to(self.rfile.read(int.from_bytes(self.rfile.read(2), "big")), "tcp")
        self.wfile.write(len(reply).to_bytes(2, "big") + reply)


address = (sys.argv[1], 53)
servers = [socketserver.ThreadingUDPServer(address, Datagrams),
           socketserver.ThreadingTCPServer(address, Stream)]
print("ready", flush=True)
for server in servers:
    threading.Thread(target=server.serve_forever).start()
