"""Captures the recorder's packets into a pcap file, and reads them back."""

import ctypes
import ipaddress
import socket
import struct
from dataclasses import dataclass

# The recorder's source ports, so that other traffic from its machine stays out of the capture.
PORTS = range(2000, 10000)

FIN, SYN, RST, ACK = 1, 2, 4, 16
ETH_P_ALL, ETH_P_IP, ETH_P_IPV6, LINKTYPE_ETHERNET, LINKTYPE_RAW = 3, 0x800, 0x86dd, 1, 101
SO_ATTACH_FILTER, SO_TIMESTAMP, SO_RCVBUFFORCE = 26, 29, 33
SOL_PACKET, PACKET_STATISTICS = 263, 6


@dataclass(slots=True)
class Packet:
    time: float
    from_server: bool
    port: int  # The client's.
    sequence: int
    acknowledged: int
    flags: int
    window: int
    scale: int  # Only a SYN has one.
    stamp: int | None
    echo: int | None
    data: bytes
    size: int  # Of its data, even if the capture cut that short.
    server_port: int = 0


def filter_program(address):
    """Classic BPF for TCP between `address` and one of PORTS. Jumps count instructions skipped."""
    parsed = ipaddress.ip_address(address)
    server = int(parsed) & 0xffffffff
    protocol, source, target = (9, 12, 16) if parsed.version == 4 else (6, 20, 36)
    return [
        (0x30, 0, 0, protocol), (0x15, 0, 11, socket.IPPROTO_TCP),
        (0xb1, 0, 0, 0) if parsed.version == 4 else (0x01, 0, 0, 40),  # X = the IP header's length
        (0x20, 0, 0, source), (0x15, 0, 2, server), (0x48, 0, 0, 2), (0x05, 0, 0, 3),  # From it
        (0x20, 0, 0, target), (0x15, 0, 4, server), (0x48, 0, 0, 0),  # To it
        (0x35, 0, 2, PORTS.start), (0x35, 1, 0, PORTS.stop),
        (0x06, 0, 0, 1 << 18), (0x06, 0, 0, 0),
    ]


class Capture:
    """Packets queue in the kernel, with its timestamps, from the moment that this is made."""

    def __init__(self, address):
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
        program = filter_program(address)
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *op) for op in program))
        self._socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                                struct.pack("HP", len(program), ctypes.addressof(code)))
        self._socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        try:
            self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 27)
        except PermissionError:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 27)
        self._socket.settimeout(0.2)

    def write(self, path, finished):
        with open(path, "wb") as pcap:
            pcap.write(struct.pack("IHHiIII", 0xa1b2c3d4, 2, 4, 0, 0, 1 << 18, LINKTYPE_RAW))
            while True:
                try:
                    data, notes, _, source = self._socket.recvmsg(1 << 17, 64)
                except TimeoutError:
                    if finished():
                        return
                    continue
                if source[1] in (ETH_P_IP, ETH_P_IPV6) and notes:
                    seconds, micros = struct.unpack("qq", notes[0][2])
                    pcap.write(struct.pack("IIII", seconds, micros, len(data), len(data)) + data)

    def dropped(self):
        return struct.unpack("II", self._socket.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))[1]


def read_options(options):
    """Returns the window scale and the two timestamps."""
    at, scale, stamps = 0, 0, (None, None)
    while at + 1 < len(options) and options[at]:
        if options[at] == 3:
            scale = options[at + 2]
        elif options[at] == 8:
            stamps = struct.unpack_from("!II", options, at + 2)
        at += 1 if options[at] == 1 else max(options[at + 1], 2)
    return scale, *stamps


def split_ip(raw):
    """Returns the protocol, the source, the target and the body."""
    if raw[0] >> 4 == 6:
        return raw[6], raw[8:24], raw[24:40], raw[40:]
    end = int.from_bytes(raw[2:4], "big") or None
    return raw[9], raw[12:16], raw[16:20], raw[(raw[0] & 15) * 4:end]


def read_packets(path, address, wanted=lambda second: True):
    """Those of the `wanted` seconds. The file may also be tcpdump's, from an Ethernet."""
    server, packets = ipaddress.ip_address(address).packed, []
    with open(path, "rb") as pcap:
        link_bytes = 14 * (pcap.read(24)[20:] == struct.pack("I", LINKTYPE_ETHERNET))
        while len(header := pcap.read(16)) == 16:
            seconds, micros, length, whole = struct.unpack("IIII", header)
            raw = pcap.read(length)[link_bytes:]
            if not wanted(seconds) or len(raw) < 40:
                continue
            protocol, sender, receiver, segment = split_ip(raw)
            if protocol != socket.IPPROTO_TCP or server not in (sender, receiver):
                continue
            source, target, sequence, acknowledged, words, flags, window = struct.unpack_from(
                "!HHIIBBH", segment)
            from_server, start = sender == server, (words >> 4) * 4
            packets.append(Packet(seconds + micros / 1e6, from_server,
                                  target if from_server else source, sequence, acknowledged, flags,
                                  window, *read_options(segment[20:start]), segment[start:],
                                  len(segment) - start + whole - length,
                                  source if from_server else target))
    return packets
