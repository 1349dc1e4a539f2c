"""Servers with protocols made of lines, whose sessions would end with their connections. Their
clients are Debian's: Ruby's beaneater, sic and libnats."""

import itertools
import subprocess
from pathlib import Path

import pytest
from harness.recovery import wait_for_checkpoints
from lines import Program
from ordeal import Load, run_ordeal
from recovery_scale import SETTINGS

# Evaluates each line. Left alone, beaneater would hide a lost connection by making a new one.
BEANEATER = """
class Beaneater::Connection
  def _reconnect(cause, *) = abort(cause.inspect)
end
def connect(name) = Beaneater.new("server:11300").tap { _1.tubes.watch!(name) }.tubes[name]
def put_and_reserve(tube)
  id = tube.put("work", ttr: 3600)[:id]
  tube.client.tubes.reserve.tap { abort("another job") if [_1.id, _1.body] != [id, "work"] }
end
$stdout.sync = true
$stdin.each_line { puts((eval(_1) rescue $!.class)) }
"""

NGIRCD_CONFIGURATION = """
[Global]
Name = irc.example.net
Info = test
Listen = 0.0.0.0
MotdPhrase = hello
[Limits]
MaxConnectionsIP = 0
MaxPenaltyTime = 0
[Options]
DNS = no
Ident = no
PAM = no
"""

pytestmark = pytest.mark.timed


def test_beanstalkd(start_lab, data):
    """A reserved job belongs to its connection, and would go to the next worker without it."""
    lab = start_lab(["/usr/bin/beanstalkd", "-l", "0.0.0.0", "-b", data, "-f", "0"], data=[data],
                    set=SETTINGS)

    def ruby():
        return Program(lab, "ruby", "-rbeaneater", "-e", BEANEATER)

    def cycle(tube):
        client = ruby()
        assert client.ask(f"($tube = connect('{tube}')).name") == tube

        def step():
            assert client.ask("put_and_reserve($tube).delete[:status]") == "DELETED"

        return step

    workers = ruby()
    assert workers.ask("($jobs = Array.new(40) { put_and_reserve(connect('held')) }).size") == "40"
    assert workers.ask("($rival = connect('held')).name") == "held"

    def check():
        assert workers.ask("$rival.client.tubes.reserve(0)") == "Beaneater::TimedOutError"
        assert workers.ask("$jobs.count { _1.touch[:status] == 'TOUCHED' }") == "40"

    with Load([cycle(f"tube{number}") for number in range(8)]) as load:
        wait_for_checkpoints(lab)
        run_ordeal(lab, load, check)


def test_ngircd(start_lab, data):
    """Nicknames and membership of channels last only as long as the connection."""
    (data / "ngircd.conf").write_text(NGIRCD_CONFIGURATION)
    lab = start_lab(["/usr/sbin/ngircd", "-n", "-f", data / "ngircd.conf"], data=[data],
                    set=SETTINGS)

    def member(nick, channel):
        client = Program(lab, "sic", "-h", "server", "-n", nick)
        client.skip_to(">< 376 ")
        client.send(f":j {channel}")
        client.skip_to(">< 366 ")
        return client

    def conversation(number):
        channel, lines = f"#pair{number}", itertools.count()
        speaker, hearer = member(f"s{number}", channel), member(f"h{number}", channel)

        def step():
            text = next(lines)
            speaker.send(f":m {channel} {text}")
            for client in (speaker, hearer):
                assert client.skip_to(f"<s{number}>").endswith(f"> {text}")

        return step

    audience = [member(f"a{number}", "#all") for number in range(30)]

    def check():
        audience[0].send(":m #all still here")
        for client in audience:
            assert client.skip_to("<a0>").endswith("> still here")

    with Load([conversation(number) for number in range(6)]) as load:
        wait_for_checkpoints(lab)
        run_ordeal(lab, load, check)


def test_nats(start_lab, data, tmp_path):
    """Subscriptions belong to connections, and messages are not kept for those that are away."""
    lab = start_lab(["/usr/sbin/nats-server", "--jetstream", "--store_dir", data], data=[data],
                    set=SETTINGS)

    source = Path(__file__).with_name("servers") / "nats_client.cc"
    subprocess.run(["g++", "-o", tmp_path / "client", source, "-lnats"], check=True)

    def subscriber(subject):
        client = Program(lab, tmp_path / "client", "nats://server")
        assert client.ask(f"subscribe {subject}") == "ok"
        return client

    def relay(subject):
        publisher, listener, numbers = subscriber("none"), subscriber(subject), itertools.count()

        def step():
            text = str(next(numbers))
            assert publisher.ask(f"publish {subject} {text}") == "ok"
            assert listener.ask("next") == text

        return step

    audience = [subscriber("all") for _ in range(40)]

    def check():
        assert audience[0].ask("publish all news") == "ok"
        assert {client.ask("next") for client in audience} == {"news"}

    with Load([relay(f"subject{number}") for number in range(6)]) as load:
        wait_for_checkpoints(lab)
        run_ordeal(lab, load, check)
