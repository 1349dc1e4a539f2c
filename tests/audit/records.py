"""The files of a recording, all stamped with time.time().

clients.jsonl  every call that the clients made, with its bytes
packets.pcap   their packets
faults.jsonl   what was broken and when; needed only to tell the checker of a lost majority
load.json      the background load's own result, if there was one
load.pcap      its packets' headers, if they were asked for
hush           while it exists, the clients begin nothing new
report.txt     what the checker found
verdict.txt    "held", or "FAILED" and each reason; a run that is killed has failed
"""

import base64
import json
import threading
import time
from dataclasses import dataclass, field

CLIENTS, PACKETS, FAULTS, LOAD = "clients.jsonl", "packets.pcap", "faults.jsonl", "load.json"
LOAD_PACKETS, HUSH = "load.pcap", "hush"
REPORT, VERDICT = "report.txt", "verdict.txt"


class Journal:
    """Appends JSON lines, from any thread."""

    def __init__(self, path):
        self._file = open(path, "w")
        self._lock = threading.Lock()

    def write(self, data=None, **fields):
        if data is not None:
            fields["data"] = base64.b64encode(data).decode()
        line = json.dumps({"time": time.time(), **fields})
        with self._lock:
            self._file.write(line + "\n")

    def flush(self):
        with self._lock:
            self._file.flush()


def read_lines(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines if line.strip()]


@dataclass
class Session:
    """One connection, as its application saw it."""

    port: int
    server_port: int
    role: str
    opened: float
    connected: float | None = None
    sent: list = field(default_factory=list)  # (time, bytes)
    received: list = field(default_factory=list)
    naps: list = field(default_factory=list)  # When it began to read again, after choosing not to.
    ended: float | None = None
    outcome: str = "unfinished"  # Or "closed", "refused", or an error.

    def __str__(self):
        return f"{self.role} client on port {self.port}"


@dataclass
class Recording:
    protocol: str
    sessions: list
    packets: list
    faults: list
    dropped: int | None  # By the capture. None if it never finished.
    starved: list  # (until when, seconds) for each time that the recorder itself could not run.
    processors: list  # (time, idle ticks, all ticks) of those that the recorder may use.
    background: dict | None


def read_sessions(lines):
    sessions = {}
    for line in lines:
        event, when = line["event"], line["time"]
        if event == "open":
            sessions[line["id"]] = Session(line["port"], line["server_port"], line["role"], when)
        elif event == "connected":
            sessions[line["id"]].connected = when
        elif event in ("sent", "received"):
            getattr(sessions[line["id"]], event).append((when, base64.b64decode(line["data"])))
        elif event == "woke":
            sessions[line["id"]].naps.append(when)
        elif event == "end":
            sessions[line["id"]].ended = when
            sessions[line["id"]].outcome = line["outcome"]
    return list(sessions.values())
