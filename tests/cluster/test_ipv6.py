"""Groups with an IPv6 address, against Linux's clients, routers and peers."""

import random
import subprocess
import sys

from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.servers import redis

PATIENCE = 120
CLIENT = "fd00::a01:2"
PORT = 700
SIX_ONLY = [*EVALUATOR[:-1], EVALUATOR[-1].replace("7000)", "7000), family=socket.AF_INET6")]

UDP_ECHO = f"""
import socket
echo = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
echo.bind(("", {PORT}))
print(flush=True)
while True:
    echo.sendto(*echo.recvfrom(65536))
"""


def connect(lab, port):
    def attempt():
        try:
            return lab.connect(port, timeout=PATIENCE)
        except ConnectionRefusedError:
            return None

    return wait_for(attempt, "the server", PATIENCE)


def test_each_family_has_its_own_listener_through_a_rebuild(start_lab, data):
    lab = start_lab(redis(data, "--bind", "*", "::*"), ipv6=True)
    connect(lab, 6379).close()
    clients = {own: lab.spawn("redis-cli", "-h", address, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE, text=True, bufsize=1)
               for address, own in [("198.18.0.1", "10.1.0.2"), (lab.address, f"[{CLIENT}]")]}

    def identify(client):
        print("client info", file=client.stdin)
        return next(line for line in client.stdout if line.strip()).split()[:3]

    before = {own: identify(client) for own, client in clients.items()}
    assert all(words[1].startswith(f"addr={own}:") for own, words in before.items())
    [rebuilt] = lab.wipe("primary")
    lab.start(rebuilt)
    wait_for(lambda: lab.understudy("switchover", "--to", rebuilt, check=False).returncode == 0,
             "the rebuilt replica to lead", PATIENCE)
    assert {own: identify(client) for own, client in clients.items()} == before
    assert f"(198.18.0.1, {lab.address})" in lab.understudy("status", check=False).stdout


def test_a_group_without_ipv4_fits_a_narrow_path(start_lab):
    lab = start_lab(SIX_ONLY, ipv6=True, client_mtu=1280,
                    set=['virtual_address = "fd00::198.18.0.1"'])
    lab.run("ip", "-6", "route", "replace", "default", "via", "fd00::10.1.0.1", "dev", "eth0",
            "onlink", "advmss", 1440)
    with connect(lab, 7000) as session:
        assert evaluate(session, "client.getpeername()[0]") == CLIENT
        assert evaluate(session, "os.popen('hostname -I').read().strip()") == lab.address
        assert "fd00000000000000" in evaluate(session, "list(open('/proc/net/if_inet6'))")
        text = random.Random(0).randbytes(100_000).hex()
        assert evaluate(session, f"'{text}'") == text
    counters = lab.run("cat", "/proc/net/snmp6", on="router").stdout.split()
    assert int(counters[counters.index("Icmp6OutPktTooBigs") + 1]) > 0


def test_the_server_reaches_peers_over_ipv6(start_lab):
    lab = start_lab(SIX_ONLY, ipv6=True, set=[f'outbound = "[{CLIENT}]:{PORT}"'])
    lab.spawn(sys.executable, "-c", UDP_ECHO, stdout=subprocess.PIPE).stdout.readline()
    with connect(lab, 7000) as session, lab.client_socket() as listener:
        listener.settimeout(PATIENCE)
        listener.bind(("", PORT))
        listener.listen()
        evaluate(session, "(udp := socket.socket(socket.AF_INET6, socket.SOCK_DGRAM))")
        echo = (f"udp.sendto(b'x' * 9000, {CLIENT, PORT}) and "
                "__import__('select').select([udp], [], [], 1)[0] and udp.recv(10000).count(b'x')")
        wait_for(lambda: evaluate(session, echo) == "9000", "an echo in fragments", PATIENCE)
        wait_for(lambda: "the port is open" in lab.understudy("doctor", check=False).stdout,
                 "the doctor's probe", PATIENCE)

        evaluate(session, f"(made := socket.create_connection({CLIENT, PORT}))")
        far, source = listener.accept()
        with far:
            assert source[0] == lab.address
            far.sendall(b"before ")
            lab.crash("primary")
            far.sendall(b"after")
            assert evaluate(session, "made.recv(12, socket.MSG_WAITALL)") == "b'before after'"


def test_status_names_forwarding_and_check_finds_the_listener(start_lab):
    lab = start_lab(SIX_ONLY, ipv6=True)
    lab.run("sysctl", "net.ipv6.conf.all.forwarding=0", on="g1")
    wait_for(lambda: "net.ipv6.conf.all.forwarding=1"
             in lab.understudy("status", check=False).stdout, "the advice", PATIENCE)
    checked = lab.understudy("check", "--group", "group1", "--client",
                             "echo 40+2 | busybox nc 127.0.0.1 $PORT | grep 42", timeout=PATIENCE)
    assert "listens on port 7000" in checked.stdout
