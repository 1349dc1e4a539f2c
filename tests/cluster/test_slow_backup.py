"""Backups at the end of a slow or broken path."""

import time

from harness.lab import wait_for
from harness.load import Load
from harness.servers import diod, redis


def test_an_earlier_cut_between_the_backups_does_not_slow_it(start_lab, data):
    lab = start_lab(redis(data))
    near, far = lab.backups()
    with Load(lab, redis(data), connections=200) as load:
        # Long enough for their idle data link to lose packets, and too short to end it.
        lab.command("cut", "--from", far, "--to", near)
        time.sleep(1.3)
        lab.command("heal")
        time.sleep(0.5)
        lab.command("shape", "--to", far, "--delay", 100)
        time.sleep(0.6)
        lab.crash()
        time.sleep(2)
        load.finish().check()


def test_the_idle_link_to_a_distant_backup_fills_in_time(start_lab, data):
    lab = start_lab(diod(data))
    with Load(lab, diod(data), connections=1500) as load:
        lab.shape(to=lab.backups()[0], delay_ms=140)
        time.sleep(1.5)
        lab.crash()
        time.sleep(2)
        load.finish().check()


def test_replicas_link_up_over_a_round_trip_of_more_than_a_second(start_lab, data):
    server = redis(data)
    lab = start_lab(server)
    near, far = lab.backups()
    with lab.connect(server.port, timeout=60) as client:
        lab.crash(far)
        lab.shape(source=lab.primary(), to=far, delay_ms=1200)
        lab.start(far)
        lab.wait_ready()
        lab.crash(near)
        client.sendall(b"PING\r\n")
        assert client.recv(7) == b"+PONG\r\n"


def test_a_backup_is_not_ready_while_a_working_gateway_cannot_reach_it(start_lab, data):
    lab = start_lab(redis(data), gateways=2)
    lab.cut(source="g1", to=lab.backups()[0])
    wait_for(lambda: "fewer gateways" in str(lab.group()), "the status to say so")
    assert lab.group()["state"] == "degraded"
