"""Rebuilds each connection from its packets, and notes what contradicts the promises."""

import bisect
from collections import defaultdict

from .packets import ACK, FIN, RST, SYN

# The timestamp clock ticks once a millisecond, and a new primary's starts seconds ahead of the old
# one's. Delay on the way, and reordering between two gateways, are far smaller.
LEAP_MS = 1000
REORDER_MS = 250


def distance(later, earlier):
    """Between two 32-bit numbers that wrap."""
    return (later - earlier + (1 << 31)) % (1 << 32) - (1 << 31)


def leap(later, earlier):
    """By how many milliseconds the timestamps of two packets outran the capture's clock."""
    return distance(later.stamp, earlier.stamp) - (later.time - earlier.time) * 1000


class Stream:
    """One direction's bytes, each as first seen."""

    def __init__(self, syn_sequence):
        self.origin = syn_sequence + 1
        self.data, self.seen = bytearray(), bytearray()
        self.end = None  # Where the FIN is.
        self.resent = 0

    def offset(self, sequence):
        return len(self.data) + distance(sequence, self.origin + len(self.data))

    def add(self, packet):
        """Returns what the packet contradicts, if anything."""
        start = self.offset(packet.sequence)
        stop = start + len(packet.data)
        if start < 0 or start > len(self.data) + (1 << 26):
            return f"a segment at offset {start} is outside the stream"
        if packet.flags & FIN:
            if self.end not in (None, stop) or stop < len(self.data):
                return f"a FIN at offset {stop} contradicts the stream's length"
            self.end = stop
        if self.end is not None and stop > self.end:
            return f"bytes up to offset {stop} follow the FIN at {self.end}"
        padding = bytes(max(stop - len(self.data), 0))
        self.data += padding
        self.seen += padding
        if repeated := self.seen.count(1, start, stop):
            self.resent += repeated
            if self.data[start:stop] != packet.data:
                for at, byte in enumerate(packet.data, start):
                    if self.seen[at] and self.data[at] != byte:
                        return f"the byte at offset {at} differs from its first copy"
        self.data[start:stop] = packet.data
        self.seen[start:stop] = b"\1" * len(packet.data)
        return None


class Epochs:
    """Tells primaries apart by their timestamps.

    A packet is a new primary's first if its timestamp leapt against the capture's clock, or if it
    is the first to echo zero. Any later packet stamped before that one is from an older primary.
    """

    def __init__(self):
        self.changes = []  # Times.
        self._newest = self._floor = self._before_floor = None

    def is_stale(self, packet):
        newest = self._newest or packet
        step = distance(packet.stamp, newest.stamp)
        if step < 0:
            return step < -5 * LEAP_MS or (
                self._floor is not None and distance(packet.stamp, self._floor) < -REORDER_MS
                and not self._is_late_probe(packet))
        if abs(leap(packet, newest)) > LEAP_MS or (packet.echo == 0 and newest.echo != 0):
            self._floor, self._before_floor = packet.stamp, newest
            self.changes.append(packet.time)
        self._newest = packet
        return False

    def _is_late_probe(self, packet):
        """The new primary's first packet, which a slow gateway has held up. The old primary's
        clock cannot have come so far."""
        return (packet.echo == 0 and distance(packet.stamp, self._floor) > -LEAP_MS
                and leap(packet, self._before_floor) > LEAP_MS)


class Flow:
    """One connection's packets."""

    def __init__(self, syn):
        self.start, self.syn_sequence = syn.time, syn.sequence
        self.up, self.down = Stream(syn.sequence), None
        self.epochs = Epochs()
        self.sent = [(syn.time, 0)]  # (time, how far the client had sent), at each advance.
        self.acknowledged = [(syn.time, 0)]  # Likewise, by the server.
        self.contradictions, self.stale, self.resets, self.refusals = [], [], [], []
        self.offered_stamps, self.unstamped = syn.stamp is not None, 0
        self.shrinks = []  # (time, by how many bytes the window's edge moved back)
        self._scale, self._edge, self._edge_stamp = 0, 0, None

    def add(self, packet):
        if packet.from_server:
            self._add_from_server(packet)
        elif packet.data or packet.flags & FIN:
            self.up.add(packet)
            reach = len(self.up.data) + (self.up.end is not None)
            if reach > self.sent[-1][1]:
                self.sent.append((packet.time, reach))

    def sent_by(self, when):
        return self.sent[max(bisect.bisect(self.sent, (when,)) - 1, 0)][1]

    def _add_from_server(self, packet):
        if packet.flags & RST:
            if not self.down:
                self.refusals.append(packet.time)
            elif not (self.refusals or self._is_closed()):  # Otherwise it answers a stray packet.
                self.resets.append(packet.time)
            return
        if packet.flags & SYN and self.down and self._is_closed():
            return  # The answer to a late copy of the SYN, which any TCP takes for a new one.
        if packet.stamp is None:
            self.unstamped += 1
        elif self.epochs.is_stale(packet):
            self.stale.append(packet.time)
        elif not self.resets:  # A reset has ended the connection, and its window.
            self._follow_edge(packet)
        if packet.flags & ACK and self.up.offset(packet.acknowledged) > self.acknowledged[-1][1]:
            self.acknowledged.append((packet.time, self.up.offset(packet.acknowledged)))
        if packet.flags & SYN:
            self.down = self.down or Stream(packet.sequence)
            if self.down.origin != packet.sequence + 1 and not self.refusals:
                self.contradictions.append((packet.time, "a second SYN-ACK has another number"))
        elif self.down and (packet.data or packet.flags & FIN):
            if problem := self.down.add(packet):
                self.contradictions.append((packet.time, problem))

    def _follow_edge(self, packet):
        """Only a later timestamp proves that a packet was sent later. Scaling rounds down."""
        if packet.flags & SYN:
            self._scale = packet.scale
        elif self.up.end is None and (
                self._edge_stamp is None or distance(packet.stamp, self._edge_stamp) > 0):
            edge = self.up.offset(packet.acknowledged) + (packet.window << self._scale)
            if self._edge - edge >= 1 << self._scale:
                self.shrinks.append((packet.time, self._edge - edge))
            self._edge, self._edge_stamp = max(self._edge, edge), packet.stamp

    def _is_closed(self):
        return (self.down.end is not None and self.up.end is not None
                and self.acknowledged[-1][1] > self.up.end)


def flows_by_ports(packets):
    """By the client's port and the server's. A client's port may call several of those at once."""
    flows = defaultdict(list)
    for packet in packets:
        known = flows[packet.port, packet.server_port]
        if packet.flags & SYN and not packet.from_server:
            if not known or known[-1].syn_sequence != packet.sequence:
                known.append(Flow(packet))
        elif known:
            known[-1].add(packet)
    return flows
