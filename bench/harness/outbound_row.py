"""The row of bench/table that compares the server's own connection with a client's."""

from __future__ import annotations

import socket
import statistics
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from .measure import Bench, Line
from .servers import Server

PORT = 700
TURN = 200

# Calls its first client back, and echoes on both connections.
ECHO = f"""
import select, socket
accepted, (peer, _) = socket.create_server(("", {PORT})).accept()
both = [accepted, socket.create_connection((peer, {PORT}))]
while True:
    for each in select.select(both, [], [])[0]:
        each.send(each.recv(64) or exit())
"""


def round_trip_ms(connection: socket.socket) -> float:
    start = time.perf_counter()
    connection.sendall(request := f"{start:64}".encode())
    assert connection.recv(64) == request, "a wrong echo"
    return (time.perf_counter() - start) * 1000


def round_trips(bench: Bench) -> Iterator[Line]:
    def echo(data: Path) -> Server:
        return Server([sys.executable, "-c", ECHO], PORT, "", data)

    with bench.lab(echo, set=[f'outbound = "10.0.0.0/8:{PORT}"']) as (lab, _), \
            lab.client_socket() as listener:
        listener.settimeout(10)
        listener.bind(("", PORT))
        listener.listen()
        with lab.connect(PORT) as inbound, listener.accept()[0] as outbound:
            times: dict[socket.socket, list[float]] = {outbound: [], inbound: []}
            end = time.monotonic() + bench.seconds
            while time.monotonic() < end:
                for connection, own in times.items():
                    own += (round_trip_ms(connection) for _ in range(TURN))
    ours, clients = (statistics.quantiles(each, n=100) for each in times.values())
    ratio = ours[49] / clients[49]
    yield Line("Round trip on the server's own connection, a client's = 1",
               f"{ratio:.2f}: p50 {ours[49]:.3f} ms, p99 {ours[98]:.2f}; a client's "
               f"{clients[49]:.3f} and {clients[98]:.2f}", "1, within 2%", ratio <= 1.02)
