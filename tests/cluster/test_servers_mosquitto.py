"""Debian's mosquitto, with persistence and exactly-once messages in flight."""

import queue

import paho.mqtt.client as mqtt
import pytest
from harness.recovery import wait_for_checkpoints
from ordeal import Load, run_ordeal
from recovery_scale import SETTINGS

CONFIGURATION = """
listener 1883
allow_anonymous true
persistence true
persistence_location {data}/
autosave_interval 1
user root
"""


class Client(mqtt.Client):
    """Paho on one connection, which is never made again."""

    def __init__(self, lab, name):
        super().__init__(name, clean_session=False, reconnect_on_failure=False)
        self._create_socket_connection = lambda: lab.connect(1883)
        self.received = queue.Queue()
        self.on_message = lambda _, __, message: self.received.put(message.payload)
        self.connect("server", keepalive=600)
        self.loop_start()

    def follow(self, topic):
        subscribed = queue.Queue()
        self.on_subscribe = lambda *_: subscribed.put(True)
        self.subscribe(topic, qos=2)
        subscribed.get(timeout=30)
        return self

    def next(self):
        return self.received.get(timeout=30)


class HalfPublished:
    """A QoS 2 message that the broker has received, and that the client has yet to release."""

    def __init__(self, lab, topic, payload):
        self.connection = lab.connect(1883, timeout=30)
        self.payload = payload
        self.exchange(0x10, b"\0\4MQTT\4\2\0\0\0\0", b"\x20\2\0\0")
        self.exchange(0x34, bytes([0, len(topic)]) + topic + b"\0\1" + payload, b"\x50\2\0\1")

    def release(self):
        self.exchange(0x62, b"\0\1", b"\x70\2\0\1")

    def exchange(self, kind, body, reply):
        self.connection.sendall(bytes([kind, len(body)]) + body)
        assert self.connection.recv(len(reply)) == reply


@pytest.fixture
def lab(start_lab, data):
    (data / "mosquitto.conf").write_text(CONFIGURATION.format(data=data))
    return start_lab(["/usr/sbin/mosquitto", "-c", data / "mosquitto.conf"], data=[data],
                     set=SETTINGS)


def relay(lab, topic):
    """A step that publishes a burst, which must arrive once and in order."""
    publisher, subscriber = Client(lab, f"from {topic}"), Client(lab, f"to {topic}").follow(topic)
    numbers = iter(range(10**9))

    def step():
        burst = [b"%d" % next(numbers) for _ in range(15)]
        for payload in burst:
            publisher.publish(topic, payload, qos=2)
        assert [subscriber.next() for _ in burst] == burst

    return step


@pytest.mark.timed
def test_messages_in_flight_arrive_exactly_once(lab):
    listener = Client(lab, "listener").follow("held")
    listener.publish("kept", b"a retained message", qos=2, retain=True).wait_for_publish(30)
    held = [HalfPublished(lab, b"held", b"%d" % number) for number in range(20)]

    def check():
        assert listener.received.empty()
        for message in [held.pop() for _ in range(10)]:
            message.release()
            assert listener.next() == message.payload

    with Load([relay(lab, f"topic{number}") for number in range(6)]) as load:
        wait_for_checkpoints(lab)
        run_ordeal(lab, load, check)

    lab.understudy("restart")
    kept = lab.run("mosquitto_sub", "-h", "server", "-t", "kept", "-C", 1, "-W", 20)
    assert kept.stdout == "a retained message\n"
