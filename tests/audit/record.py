"""Runs the clients and writes down all that they do. It judges nothing."""

import errno
import itertools
import json
import multiprocessing
import os
import random
import select
import signal
import socket
import threading
import time
from collections import Counter

from . import diod_dialect, nfs_dialect, postgres_dialect, redis_dialect, smb_dialect
from .packets import PORTS, Capture
from .records import CLIENTS, HUSH, PACKETS, Journal

DIALECTS = {"redis": redis_dialect, "diod": diod_dialect, "postgres": postgres_dialect,
            "mapped": redis_dialect, "samba": smb_dialect, "ganesha": nfs_dialect}
PATIENCE_SECONDS = 60
VISIT_GAP_SECONDS = 0.1
VISITS_FOR_EACH_LEAVER = 15
MOST_STREAMED = 100
RECEIVE_BUFFERS = {"slow": 32768, "leaving": 8192}
# The second comes from a gateway's machine that has booted, but does not run the gateway yet.
REFUSALS = (errno.ECONNREFUSED, errno.ENETUNREACH)


def processor_ticks():
    ours = {f"cpu{number}" for number in os.sched_getaffinity(0)}
    with open("/proc/stat") as lines:
        rows = [list(map(int, row[1:9])) for row in map(str.split, lines) if row[0] in ours]
    return {"idle": sum(row[3] + row[4] for row in rows), "all": sum(map(sum, rows))}


class Client:
    """One connection. Its methods named after roles run until `stopping` is set."""

    def __init__(self, recorder, number, role):
        self._recorder, self._number, self.role = recorder, number, role
        self._random = random.Random(f"{recorder.options.seed} {number}")
        self._script = recorder.dialect.Script(recorder.run_name, number, self._random,
                                               recorder.options.export)
        self._socket = socket.socket(socket.getaddrinfo(recorder.options.address, None)[0][0])
        self._buffer, self._unanswered, self._connected = bytearray(), 0, False
        self._half_closed = False
        self.waiting_since = time.time()

    def run(self):
        began = time.time()
        try:
            self._connect()
            if self.role == "visitor":
                self._ask(self._script.visit())
            elif self.role == "leaving":
                self._leave()
            else:
                self._ask(self._script.begin())
                getattr(self, "_" + self.role)()
                self._ask(self._script.end())
            self._close()
            outcome = "closed"
        except (OSError, ValueError, EOFError) as error:
            refused = not self._connected and getattr(error, "errno", None) in REFUSALS
            outcome = "refused" if refused else repr(error)
        self._note("end", outcome=outcome)
        self._socket.close()
        if self.role == "visitor" and outcome == "closed":
            self._recorder.visited = max(self._recorder.visited, began)
        self.waiting_since = None

    def _busy(self):
        while self._rest(0.02):
            self._ask(self._script.step())

    def _quiet(self):
        while self._rest(15):
            self._ask(self._script.step())

    def _bulk(self):
        while self._rest(1):
            self._ask(self._script.upload() + self._script.download())

    def _slow(self):
        """Keeps its window shut for most of the time."""
        self._ask(self._script.upload())
        while self._rest(0.1):
            self._send(self._script.download()[0])
            self._nap(4)
            self._drain()

    def _leave(self):
        """Stays half-closed, with the rest of a reply and the server's FIN behind a shut window."""
        self._ask(self._script.prepare_farewell())
        self._send([self._script.farewell()])
        self._socket.recv(1, socket.MSG_PEEK)  # A server may drop requests that it finds at EOF.
        self._half_close()
        self._nap(6)
        self._drain()

    def _streaming(self):
        """Goes on sending whether or not replies come."""
        while self._rest(0.008):
            self._send([self._script.streamed()])
            while self._unanswered >= MOST_STREAMED or select.select([self._socket], [], [], 0)[0]:
                self._receive()
        self._drain()

    def _nap(self, longest):
        self.waiting_since = None
        self._recorder.hushed.wait(self._random.uniform(0, longest))
        self.waiting_since = time.time()
        self._note("woke")

    def _rest(self, longest):
        self._recorder.stopping.wait(self._random.uniform(0, longest))
        while self._recorder.hushed.is_set() and not self._recorder.stopping.wait(0.02):
            self._drain()
        return not self._recorder.stopping.is_set()

    def _connect(self):
        self._socket.settimeout(PATIENCE_SECONDS)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if size := RECEIVE_BUFFERS.get(self.role):
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size)
        self._note("open", port=self._recorder.bind(self._socket), role=self.role,
                   server_port=self._recorder.options.port)
        self._socket.connect((self._recorder.options.address, self._recorder.options.port))
        self._connected = True
        self._note("connected")

    def _half_close(self):
        if not self._half_closed:
            self._socket.shutdown(socket.SHUT_WR)
        self._half_closed = True

    def _close(self):
        self.waiting_since = time.time()
        self._half_close()
        while data := self._socket.recv(1 << 16):
            self._note("received", data=data)

    def _ask(self, batches):
        for batch in batches:
            self._send(batch)
            self._drain()

    def _send(self, batch):
        self.waiting_since = self.waiting_since or time.time()
        self._unanswered += len(batch)
        self._note("sent", data=b"".join(batch))
        self._socket.sendall(b"".join(batch))

    def _drain(self):
        while self._unanswered > 0:
            self._receive()

    def _receive(self):
        if not (data := self._socket.recv(1 << 18)):
            raise EOFError("the server closed the connection")
        self._note("received", data=data)
        self._buffer += data
        while parsed := self._recorder.dialect.parse(self._buffer):
            self._script.hear(parsed[0])
            del self._buffer[:parsed[1]]
            self._unanswered -= 1
            self.waiting_since = time.time() if self._unanswered else None

    def _note(self, event, **fields):
        self._recorder.journal.write(event=event, id=self._number, **fields)


class Recorder:
    ROLES = {"busy": 6, "streaming": 2, "bulk": 1, "slow": 2, "quiet": 8}

    def __init__(self, options):
        self.options, self.dialect = options, DIALECTS[options.protocol]
        self.run_name = f"audit{time.time_ns()}"
        self.journal = Journal(options.folder / CLIENTS)
        self.stopping, self.hushed = threading.Event(), threading.Event()
        self._ports, self._numbers = itertools.cycle(PORTS), itertools.count()
        self._running = []
        self.visited = 0  # When the latest visit began that went well.

    def bind(self, connection):
        for port in itertools.islice(self._ports, len(PORTS)):
            try:
                connection.bind(("", port))
                return port
            except OSError:
                continue
        raise OSError(f"no port in {PORTS} is free")

    def run(self, stop_asked):
        for role, count in self.ROLES.items():
            for _ in range(count):
                self._start(role)
                time.sleep(0.01)
        for visit in itertools.takewhile(lambda _: not stop_asked(), itertools.count(1)):
            while (self.options.folder / HUSH).exists() and not stop_asked():
                self.hushed.set()
                time.sleep(0.01)
            self.hushed.clear()
            self.journal.write(event="processors", **processor_ticks())
            due = time.monotonic() + VISIT_GAP_SECONDS
            self._start("visitor")
            if visit % VISITS_FOR_EACH_LEAVER == 0:
                self._start("leaving")
            time.sleep(VISIT_GAP_SECONDS)
            if (late := time.monotonic() - due) > VISIT_GAP_SECONDS:
                self.journal.write(event="starved", seconds=late)
            self._running = [pair for pair in self._running if pair[1].is_alive()]
            if self.options.reconnect:
                self._replace_the_lost()
            if self.options.progress:
                now = time.time()
                oldest = min((client.waiting_since or now for client, _ in self._running),
                             default=0)
                if self.options.reconnect:
                    oldest = min(oldest, self.visited)
                print(json.dumps({"answered_until": oldest}), flush=True)
        self.stopping.set()
        self.hushed.set()
        for _, thread in self._running:
            thread.join()

    def _replace_the_lost(self):
        lost = Counter(self.ROLES) - Counter(client.role for client, _ in self._running)
        for role in lost:
            self._start(role)

    def _start(self, role):
        client = Client(self, next(self._numbers), role)
        self._running.append((client, threading.Thread(target=client.run)))
        self._running[-1][1].start()


def record(options):
    """Until `options.seconds` have passed, or SIGTERM or SIGINT. Then each client reads back."""
    options.folder.mkdir(parents=True, exist_ok=True)
    signals = []
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: signals.append(True))
    capture, finished = Capture(options.address), multiprocessing.Event()

    def write_packets():
        capture.write(options.folder / PACKETS, lambda: finished.is_set()
                      or not multiprocessing.parent_process().is_alive())

    writer = multiprocessing.get_context("fork").Process(target=write_packets)
    writer.start()
    recorder = Recorder(options)
    recorder.journal.write(event="begin", protocol=options.protocol, address=options.address)
    deadline = time.monotonic() + (options.seconds or float("inf"))
    recorder.run(lambda: signals or time.monotonic() > deadline)
    finished.set()
    writer.join()
    recorder.journal.write(event="finish", dropped=capture.dropped())
    recorder.journal.flush()
