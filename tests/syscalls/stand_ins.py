"""Peers on loopback for outbound_test.cc. A hosted case knows each by another address."""

import socket
import struct
import threading


def in_background(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def echo(connection):
    with connection:
        try:
            while data := connection.recv(65536):
                if data == b"reset":
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER,
                                          struct.pack("ii", 1, 0))
                    return
                connection.sendall(data)
        except ConnectionError:
            pass


def echo_connections(listener):
    while True:
        in_background(echo, listener.accept()[0])


def echo_datagrams(receiver):
    while True:
        receiver.sendto(*receiver.recvfrom(65536))


class StandIns:
    def __init__(self):
        kinds = {"ECHO": socket.SOCK_STREAM, "CLOSED": socket.SOCK_STREAM,
                 "SILENT": socket.SOCK_STREAM, "UDP_ECHO": socket.SOCK_DGRAM,
                 "UDP_CLOSED": socket.SOCK_DGRAM, "MUTE": socket.SOCK_STREAM}
        self.sockets = sockets = {name: socket.socket(type=kind) for name, kind in kinds.items()}
        for each in sockets.values():
            each.bind(("127.0.0.1", 0))
        sockets["ECHO"].listen(1024)
        sockets["MUTE"].listen()
        in_background(echo_connections, sockets["ECHO"])
        in_background(echo_datagrams, sockets["UDP_ECHO"])
        sockets["UDP_CLOSED"].connect(sockets["UDP_ECHO"].getsockname())
        # A full queue drops SYNs.
        sockets["SILENT"].listen(0)
        self.filler = socket.create_connection(sockets["SILENT"].getsockname())

    def native(self):
        return {f"SUITE_{name}": f"127.0.0.1:{each.getsockname()[1]}"
                for name, each in self.sockets.items()}

    def hosted(self):
        return {name: f"192.0.2.1:{port}" for port, name in enumerate(self.native(), 1000)}

    def options(self):
        return [f"--outbound={self.hosted()[name]}={real}" for name, real in self.native().items()]
