"""Time in which a client cannot be heard does not count against it."""

import time

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.servers import redis
from lines import Lines

SEND_ON_RELOAD = "__import__('signal').signal(1, lambda *_: client.send(b'news'))"


def test_keepalive_spares_a_client_through_an_outage(start_lab, data):
    """The second gateway has no path to the client. Redis would give up after 3 + 3 s."""
    lab = start_lab(redis(data, "--tcp-keepalive", "3"), gateways=2)
    lab.route("g1")
    lab.cut(source="g2", to="client")
    client = Lines(lab, 6379)
    client.connection.settimeout(60)
    assert client.ask("INCR count") == ":1"
    lab.stop("g1")
    time.sleep(8)
    lab.start("g1")
    lab.route("g1")
    wait_for(lambda: lab.group()["state"] == "protected", "the group")
    assert client.ask("INCR count") == ":2"


def test_a_freeze_does_not_count_towards_the_user_timeout(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=60) as client:
        evaluate(client, "client.setsockopt(6, socket.TCP_USER_TIMEOUT, 8000)")
        evaluate(client, SEND_ON_RELOAD)
        lab.cut(source="g1", to="client")
        lab.understudy("reload")
        time.sleep(0.5)
        lab.pause(lab.primary(), lab.backups()[0])
        lab.heal()
        time.sleep(9)
        lab.resume()
        assert client.recv(4) == b"news"
        assert evaluate(client, "1 + 1") == "2"


@pytest.mark.parametrize("pathless", ["g2", "g3"])
def test_output_finds_the_gateway_that_reaches_the_client(start_lab, pathless):
    lab = start_lab(EVALUATOR, gateways=3)
    lab.route("g1")
    lab.cut(source=pathless, to="client")
    with lab.connect(7000, timeout=30) as client:
        evaluate(client, SEND_ON_RELOAD)
        lab.crash("g1")
        lab.understudy("reload")
        assert client.recv(4) == b"news"
