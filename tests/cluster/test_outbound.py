"""The server's own connections and datagrams, to a peer on the client's machine."""

import subprocess
import sys

from harness.lab import wait_for
from operating import editing, hang_up
from test_sockets import REPORTER, Reporter

PORT, CLOSED_PORT, PATIENCE = 700, 701, 120

UDP_ECHO = f"""
import socket
echo = socket.socket(type=socket.SOCK_DGRAM)
echo.bind(("", {PORT}))
print(flush=True)
while True:
    echo.sendto(*echo.recvfrom(65536))
"""


def allow(lab, *destinations):
    with editing(lab) as config:
        config["group"][0]["outbound"] = list(destinations)
    hang_up(lab)


def doctor(lab):
    return lab.understudy("doctor", check=False).stdout


def listen(lab):
    listener = lab.client_socket()
    listener.settimeout(PATIENCE)
    listener.bind(("", PORT))
    listener.listen()
    return listener


def test_the_server_reaches_what_is_listed_through_a_crash_and_a_reload(start_lab):
    lab = start_lab(REPORTER)
    server, peer = Reporter(lab), lab.machine("client").address
    # Such a peer remembers nothing of a handshake, and is the strictest about its end.
    lab.run("sysctl", "net.ipv4.tcp_syncookies=2")
    lab.spawn(sys.executable, "-c", UDP_ECHO, stdout=subprocess.PIPE).stdout.readline()
    connect = f"bool(made := socket.create_connection({peer, PORT}))"
    send = f"udp.sendto(b'x' * 9000, {peer, PORT})"
    with listen(lab) as listener:
        server("bool(udp := socket.socket(type=socket.SOCK_DGRAM))")
        assert (server(connect), server(send)) == ("ECONNREFUSED", "ENETUNREACH")
        wait_for(lambda: f"{peer}:{PORT}, which the group's \"outbound\"" in lab.logs(), "a notice")

        allow(lab, f"{peer}:{PORT}-{CLOSED_PORT}")
        wait_for(lambda: server(f"{send} and bool(select.select([udp], [], [], 1)[0])") == "True",
                 "an echo", PATIENCE)
        assert server("udp.recv(10000) == b'x' * 9000") == "True"
        assert server(f"socket.create_connection({peer, CLOSED_PORT})") == "ECONNREFUSED"
        wait_for(lambda: "the port is open" in doctor(lab), "the doctor's probe", PATIENCE)
        assert server(connect) == "True"
        far, (source, _) = listener.accept()
        with far:
            far.settimeout(PATIENCE)
            assert source == lab.address
            far.sendall(b"before ")
            lab.crash("primary")
            far.sendall(b"after")

            allow(lab)
            wait_for(lambda: server(send) == "ENETUNREACH", "the empty list", PATIENCE)
            assert server(connect) == "ECONNREFUSED"
            assert server("made.send(made.recv(12, socket.MSG_WAITALL)), made.close()") \
                == "(12, None)"
            assert far.makefile("rb").read() == b"before after"


def test_doctor_finds_a_peer_without_a_way_back(start_lab):
    lab = start_lab(REPORTER, spares=1)
    allow(lab, f"{lab.machine('spare1').address}:{PORT}")
    lab.run("ip", "route", "add", "blackhole", lab.address, on="spare1")
    wait_for(lambda: f"it must route {lab.address}" in doctor(lab), "the finding", PATIENCE)


def test_a_reply_reaches_the_port_of_a_socket_that_has_closed(start_lab):
    peer = ("10.1.0.2", PORT)
    lab = start_lab(REPORTER, set=[f'outbound = ["{peer[0]}:{PORT}"]'])
    server = Reporter(lab)
    lab.spawn(sys.executable, "-c", UDP_ECHO, stdout=subprocess.PIPE).stdout.readline()
    server("(pair := [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)])")
    server("[(each.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1), each.bind(('', 5060)))"
           " for each in pair]")
    assert server(f"pair[1].sendto(b'?', {peer}), pair[1].close(), pair[0].recv(9)") \
        == "(1, None, b'?')"
