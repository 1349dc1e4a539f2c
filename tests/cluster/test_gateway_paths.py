"""Gateways that run, but have lost one of their sides."""

import socket
import time

import pytest
from harness.servers import redis


def cut_between(lab, one, *others):
    for other in others:
        lab.cut(source=one, to=other)
        lab.cut(source=other, to=one)


@pytest.mark.parametrize("lost", ["clients", "lease"])
def test_a_client_that_only_receives_is_found_at_another_gateway(start_lab, data, lost):
    server = redis(data)
    lab = start_lab(server, gateways=2)
    lab.route("g1")
    with lab.connect(server.port, timeout=30) as subscriber, subscriber.makefile("rb") as news:
        subscriber.sendall(b"SUBSCRIBE news\r\n")
        assert [news.readline() for _ in range(6)][-1] == b":1\r\n"
        # Its acknowledgment leaves now, and not through the next gateway.
        subscriber.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        cut_between(lab, "g1", *(["client"] if lost == "clients" else lab.backups()))
        lab.route("g2")
        time.sleep(1)  # A lease lasts 600 ms.
        with lab.connect(server.port, timeout=30) as publisher:
            publisher.sendall(b"PUBLISH news hello\r\n")
            assert [news.readline() for _ in range(7)][-1] == b"hello\r\n"
