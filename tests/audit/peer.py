"""The far end of dialler.py. Echoes until its input ends, and then prints what it saw."""

import hashlib
import itertools
import json
import socket
import sys
import tempfile
import threading
import time
from collections import defaultdict

from .packets import PORTS, SYN, Capture, read_packets
from .wire import Flow

PORT = PORTS.start


def in_background(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def flows_in(packets):
    """The peer's SYN-ACK stands for a client's SYN."""
    by_port = defaultdict(list)
    for packet in packets:
        if packet.port == PORT:
            by_port[packet.server_port].append(packet)
    for own in by_port.values():
        flow = Flow(next(each for each in own if each.flags & SYN and not each.from_server))
        for packet in own:
            flow.add(packet)
        yield flow


def longest_wait(lives):
    """Each life has the times at which one connection moved. All but the longest take turns."""
    stream, *visits = sorted(lives, key=lambda times: times[0] - times[-1])
    return max(later - earlier for times in (stream, sorted(itertools.chain(*visits)))
               for earlier, later in itertools.pairwise(times))


def main(address):
    received, lives, datagrams = [], [], []
    listener = socket.create_server(("", PORT))
    receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.bind(("", PORT))

    def echo(connection):
        digest = hashlib.sha256()
        lives.append(times := [time.time()])
        with connection:
            while data := connection.recv(1 << 17):
                times.append(time.time())
                digest.update(data)
                connection.sendall(data)
            received.append(digest.hexdigest())
            times.append(time.time())

    def accept():
        while True:
            in_background(echo, listener.accept()[0])

    def take_datagrams():
        while True:
            words = receiver.recv(1 << 16).decode("latin-1").split()
            datagrams.append(int(words[0]) if words == words[:1] * 500 else -1)

    with tempfile.NamedTemporaryFile() as pcap:
        finished = threading.Event()
        writer = in_background(Capture(address).write, pcap.name, finished.is_set)
        in_background(accept)
        in_background(take_datagrams)
        print("listening", flush=True)
        sys.stdin.read()
        finished.set()
        writer.join()
        flows = list(flows_in(read_packets(pcap.name, address)))
    print(json.dumps({
        "received": received, "datagrams": datagrams, "pause": longest_wait(lives),
        "takeovers": sum(len(flow.epochs.changes) for flow in flows),
        "stale": sum(len(flow.stale) for flow in flows),
        "resets": sum(len(flow.resets) for flow in flows),
        "contradictions": [text for flow in flows for _, text in flow.contradictions]}))


if __name__ == "__main__":
    main(sys.argv[1])
