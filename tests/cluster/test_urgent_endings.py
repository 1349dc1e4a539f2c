"""What is left of an urgent byte once its connection has ended, judged by Linux."""

import itertools
import socket

from test_sockets import REPORTER, Reporter, abort, send_urgently


def fin(server, client):
    client.shutdown(socket.SHUT_WR)
    server("bool(events(c, select.POLLRDHUP))")


def reset(server, client):
    abort(client)
    server("bool(events(c, select.POLLERR))")


def own_fin(server, client):
    server("c.shutdown(socket.SHUT_WR)")
    assert client.recv(1) == b""


def deafness(server, _):
    server("c.shutdown(socket.SHUT_RD)")


ENDINGS = [[reset], [fin], [fin, reset], [own_fin, reset], [own_fin, fin], [deafness],
           [deafness, reset]]
OUT_OF_BAND = ["c.recv(9, socket.MSG_OOB | socket.MSG_PEEK)",
               "c.recvmsg(0, 0, socket.MSG_OOB | socket.MSG_PEEK)[::2]",
               "c.recv(9, socket.MSG_OOB)", "mark(c)", "c.recv(9, socket.MSG_OOB)"]
IN_BAND = ["c.recv(9, socket.MSG_PEEK)", "mark(c)", "c.recv(9)", "mark(c)"]
ERROR = ["c.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)"]


def test_an_urgent_byte_outlasts_only_the_endings_that_it_does_on_linux(start_lab):
    bare, protected = Reporter(start_lab(REPORTER, bare=True)), Reporter(start_lab(REPORTER))
    for server, ending, (urgent, then), preparation, calls in itertools.product(
            (bare, protected), ENDINGS, [(b"!", b""), (b"ab!", b"cd")],
            ["None", "c.recv(1, socket.MSG_OOB)", "c.setsockopt(1, socket.SO_OOBINLINE, 1)"],
            [OUT_OF_BAND + 3 * IN_BAND, ERROR + 2 * (IN_BAND + OUT_OF_BAND)]):
        with server.new_client() as client:
            send_urgently(client, urgent, then=then)
            server(f"bool(events(c, select.POLLPRI)), {preparation}")
            for step in ending:
                step(server, client)
            for call in calls:
                server(call)
    assert protected.seen == bare.seen
