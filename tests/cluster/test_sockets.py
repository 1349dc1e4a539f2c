"""How connections from outside, and name servers, look to a protected server."""

import fcntl
import socket
import struct
import subprocess
import sys
import termios
from pathlib import Path

import pytest
from harness.lab import wait_for
from lines import Lines

REPORTER = ["/usr/bin/python3", Path(__file__).with_name("servers") / "reporter.py"]

# Answers every question with the question reversed. TCP's length prefix stays in front.
NAME_SERVER = """
import select, socket
udp, tcp = socket.socket(type=socket.SOCK_DGRAM), socket.create_server(("", 53))
udp.bind(("", 53))
print("ready", flush=True)
while True:
    if udp in select.select([udp, tcp], [], [])[0]:
        question, asker = udp.recvfrom(100)
        udp.sendto(question[::-1], asker)
    else:
        with tcp.accept()[0] as connection:
            question = connection.recv(100)
            connection.send(question[:2] + question[:1:-1])
"""


class Reporter:
    def __init__(self, lab):
        self.lab = lab
        self.seen = []
        self._control = wait_for(self._try_to_connect, "the reporter")
        self._answers = self._control.connection.makefile()

    def __call__(self, expression):
        self._control.send(expression)
        self.seen.append((expression, self._answers.readline().strip()))
        return self.seen[-1][1]

    def new_client(self):
        """The server's end is named c."""
        client = self.lab.connect(7001)
        self("bool(c := listener.accept()[0])")
        return client

    def _try_to_connect(self):
        try:
            return Lines(self.lab, 7000)
        except ConnectionRefusedError:
            return None


def abort(client):
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.close()


def reading(server):
    client = server.new_client()
    server("events(c), c.getpeername()[0], c.getsockname()")
    server("c.recv(9, socket.MSG_DONTWAIT)")
    client.send(b"abcdef")
    server("events(c, select.POLLIN), unread(c), c.recv(2, socket.MSG_PEEK), c.recv(3)")
    client.shutdown(socket.SHUT_WR)
    server("events(c, select.POLLRDHUP), c.recv(9), c.recv(9), c.send(b'late')")
    server("c.shutdown(socket.SHUT_WR), events(c)")
    server("c.send(b'x')")
    assert (client.recv(9), client.recv(9)) == (b"late", b"")


def reset_by_the_client(server):
    abort(server.new_client())
    server("events(c, select.POLLHUP)")
    for expression in ["c.recv(9)", "c.recv(9)", "c.send(b'x')", "events(c)", "c.getpeername()",
                       "c.shutdown(socket.SHUT_RDWR)"]:
        server(expression)


def reset_after_both_have_shut(server):
    client = server.new_client()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    server("c.setsockopt(1, socket.SO_SNDBUF, 200_000)")
    client.send(b"whole")
    client.shutdown(socket.SHUT_WR)
    server("bool(events(c, select.POLLRDHUP)), c.send(bytes(1 << 24), socket.MSG_DONTWAIT) > 0")
    server("c.shutdown(socket.SHUT_WR)")
    abort(client)
    server("bool(events(c, select.POLLERR))")
    server("c.recv(9), c.recv(9)")


def writing_after_the_client_closed(server):
    server.new_client().close()
    server("c.recv(9), c.send(b'x'), events(c, select.POLLHUP)")
    for expression in ["c.recv(9)", "c.send(b'x')", "c.send(b'x')"]:
        server(expression)


def reset_by_the_server(server):
    for preparation in ["events(c, select.POLLIN)",
                        "c.recv(9), c.setsockopt(1, socket.SO_LINGER, struct.pack('ii', 1, 0))"]:
        client = server.new_client()
        client.send(b"x")
        server(f"{preparation}, c.close()")
        with pytest.raises(ConnectionResetError):
            client.recv(9)


def input_after_the_server_shut_both_ways(server):
    client = server.new_client()
    server("c.shutdown(socket.SHUT_RDWR)")
    assert client.recv(9) == b""
    server("c.getpeername()[0], c.shutdown(socket.SHUT_RDWR)")
    client.send(b"late")
    server("events(c, select.POLLERR), c.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)")


def a_full_buffer(server):
    client = server.new_client()
    server("c.settimeout(0.3), c.sendall(bytes(30_000_000))")
    server("events(c), c.close()")
    while client.recv(1 << 20):
        pass


def a_loopback_listener(server):
    with pytest.raises(ConnectionRefusedError):
        server.lab.connect(7002)
    server("socket.create_connection(('localhost', 7002)).send(b'a'), private.accept()[0].recv(9)")


def test_connections_look_as_on_linux(start_lab):
    bare, protected = Reporter(start_lab(REPORTER, bare=True)), Reporter(start_lab(REPORTER))
    for story in [reading, reset_by_the_client, reset_after_both_have_shut,
                  writing_after_the_client_closed, reset_by_the_server,
                  input_after_the_server_shut_both_ways, a_full_buffer, a_loopback_listener]:
        story(bare)
        story(protected)
    assert protected.seen == bare.seen


def send_urgently(client, *pieces, then=b""):
    """The last byte of each piece is urgent. Returns once everything is acknowledged."""
    for piece, flags in [(piece, socket.MSG_OOB) for piece in pieces] + [(then, 0)]:
        client.sendall(piece, flags)
        wait_for(lambda: fcntl.ioctl(client, termios.TIOCOUTQ, bytes(4)) == bytes(4),
                 "an acknowledgment")


def an_urgent_byte(server, once_marked=lambda: None, once_taken=lambda: None):
    client = server.new_client()
    server("ask_for_sigurg(c), (watcher := select.epoll()).register(c, select.EPOLLPRI)")
    server("c.recv(1, socket.MSG_OOB)")
    send_urgently(client, b"abc!", then=b"def")
    server("watcher.poll(9)[0][1], signal.sigwait([signal.SIGURG]), mark(c)")
    once_marked()
    server("mark(c), c.recv(9, socket.MSG_PEEK | socket.MSG_WAITALL)")
    server("c.recv(9, socket.MSG_OOB | socket.MSG_PEEK), c.recvmsg(9, 0, socket.MSG_OOB)[::2]")
    once_taken()
    server("c.recv(1, socket.MSG_OOB)")
    server("mark(c), c.recv(9, socket.MSG_WAITALL), mark(c), c.recv(9, socket.MSG_PEEK)")
    server("c.recv(9), mark(c)")
    send_urgently(client, b"gh?", then=b"ij")
    server("os.readv(c.fileno(), [bytearray(2), bytearray(9)]), mark(c), c.recv(9), mark(c)")
    send_urgently(client, b"#")
    server("mark(c)")
    server("c.recv(9, socket.MSG_DONTWAIT)")
    server("mark(c)")


def several_urgent_bytes(server, in_line):
    server(f"listener.setsockopt(socket.SOL_SOCKET, socket.SO_OOBINLINE, {in_line})")
    client = server.lab.connect(7001)
    send_urgently(client, b"1", b"2", b"a3", b"b4", then=b"c")
    server("mark(c := listener.accept()[0]), c.recv(9), mark(c)")
    server("c.recv(1, socket.MSG_OOB | socket.MSG_PEEK)")
    send_urgently(client, b"5", then=b"d")
    server("mark(c), c.recv(9), mark(c)")
    server(f"c.setsockopt(socket.SOL_SOCKET, socket.SO_OOBINLINE, {1 - in_line})")
    server("mark(c), c.recv(9), mark(c)")


def test_urgent_data_looks_as_on_linux_through_crashes(start_lab, data, tmp_path):
    bare = Reporter(start_lab(REPORTER, bare=True))
    protected = Reporter(lab := start_lab(REPORTER, data=data))

    def restore_from_checkpoints():
        lab.start()
        lab.wait_ready()
        for name in "abc":
            lab.understudy("export", tmp_path / name, "--from", name)  # This cuts one.
        lab.crash("a", "b", "c")
        lab.start()
        lab.wait_ready()

    an_urgent_byte(bare)
    an_urgent_byte(protected, once_marked=lab.crash, once_taken=restore_from_checkpoints)
    for server in (bare, protected):
        for in_line in (0, 1):
            several_urgent_bytes(server, in_line)
    assert protected.seen == bare.seen


def test_name_servers_are_asked_by_whichever_replica_is_primary(start_lab):
    lab = start_lab(REPORTER, spares=1)
    server = Reporter(lab)
    [spare] = [machine for machine in lab.machines() if machine.kind == "spare"]

    def ask(kind, message):
        return server(f"ask_name_server({spare.address!r}, socket.{kind}, {message!r})")

    lookup = struct.pack("!6H5s2H", 7, 0x100, 1, 0, 0, 0, b"\3abc", 1, 1)
    length = struct.pack("!H", len(lookup))
    assert ask("SOCK_DGRAM", lookup) == "ECONNREFUSED"
    lab.spawn(sys.executable, "-c", NAME_SERVER, on=spare.name,
              stdout=subprocess.PIPE).stdout.readline()
    update, transfer = lookup[:2] + b"\x28" + lookup[3:], lookup[:-3] + b"\xfc\0\1"
    for other in b"abc", lookup[:-1], lookup + b"!", update, transfer:
        assert ask("SOCK_DGRAM", other) == "EPERM"
        assert ask("SOCK_STREAM", struct.pack("!H", len(other)) + other) == repr(b"")
    for _ in range(2):
        assert ask("SOCK_DGRAM", lookup) == repr(lookup[::-1])
        assert ask("SOCK_STREAM", length + lookup) == repr(length + lookup[::-1])
        lab.start(*lab.crash("primary"))
        lab.wait_ready()


def test_other_outbound_connections_are_refused_and_reported(start_lab):
    lab = start_lab(REPORTER)
    server = Reporter(lab)
    target = lab.machine("client").address
    assert server(f"socket.create_connection(({target!r}, 5432))") == "ECONNREFUSED"
    assert f"connecting to {target}:5432" in lab.machine(lab.primary()).log.read_text()


SHARERS = """
import select, socket
def listen(address):
    return socket.create_server((address, 7000), reuse_port=True)
listeners = [listen("")]
while True:
    listener = select.select(listeners, [], [])[0][0]
    with listener.accept()[0] as client:
        order = client.recv(1)
        if order == b"+":
            listeners.append(listen(client.getsockname()[0]))
        place = listeners.index(listener)
        if order == b"-":
            listeners.pop().close()
        client.send(b"%d" % place)
"""


def test_a_listener_on_the_address_goes_before_one_on_all(start_lab):
    lab = start_lab(["/usr/bin/python3", "-c", SHARERS])
    takers = b""
    for order in "+....-..":
        with lab.connect(7000, timeout=60) as client:
            client.send(order.encode())
            takers += client.recv(1)
    assert takers == b"01111100"
