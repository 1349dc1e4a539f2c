"""Open bugs that end a session or give a wrong answer, marked as in test_known_issues.py."""

import contextlib

from test_known_issues import expect, missed_by, still_open


IMPATIENT = """
import socket, threading
def serve(client):
    with client:
        while request := client.recv(1):
            sum(range(2_000_000))
            client.send(request)
            if request == b"2":
                everyone.wait()
                client.send(b"!")
                client.settimeout(0.3)
listener, everyone = socket.create_server(("", 7000)), threading.Barrier(100)
while True:
    threading.Thread(target=serve, args=listener.accept()[:1]).start()
"""


@still_open("timers-overtake-hidden-input")
def test_no_read_times_out_while_its_input_waits_for_a_turn(start_lab):
    lab = start_lab(["/usr/bin/python3", "-c", IMPATIENT])
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(lab.connect(7000, timeout=300)) for _ in range(100)]

        def hear_after(request):
            for client in clients:
                client.sendall(request)
            return {client.recv(1) for client in clients}

        assert [hear_after(each) for each in (b"1", b"2", b"")] == [{b"1"}, {b"2"}, {b"!"}]
        with missed_by(ConnectionError):
            expect(hear_after(b"3") == {b"3"}, "the server gave up on some")
