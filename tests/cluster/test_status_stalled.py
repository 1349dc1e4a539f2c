"""`status` on a machine that is itself short of time."""

import json
import signal
import socket
import subprocess
import time

from harness.lab import UNDERSTUDY

TIMEOUT = 6


def test_a_stall_of_its_own_is_not_held_against_a_node(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as node:
        port = node.getsockname()[1]
        replicas = ", ".join(f'{{name = "r{host}", address = "127.0.0.{host}:{port}"}}'
                             for host in (2, 3, 4))
        (tmp_path / "config").write_text(f"""
            key_file = "key"
            gateway = [{{name = "g", address = "127.0.0.1:{port}"}}]
            [[group]]
            name = "s"
            virtual_address = "198.18.0.1"
            ports = [1]
            command = ["/bin/true"]
            replicas = [{replicas}]""")
        subprocess.run([UNDERSTUDY, "keygen", tmp_path / "key"], check=True)
        status = subprocess.Popen([UNDERSTUDY, "status", "--json", f"--timeout={TIMEOUT}",
                                   "--config", tmp_path / "config"], stdout=subprocess.PIPE)
        with node.accept()[0] as call:
            call.recv(1)
            status.send_signal(signal.SIGSTOP)
            time.sleep(TIMEOUT)
            call.sendall(b"220 some other server\r\n")
            status.send_signal(signal.SIGCONT)
            gateway, = json.loads(status.communicate()[0])["gateways"]
    assert "not an Understudy node" in gateway["why"]
