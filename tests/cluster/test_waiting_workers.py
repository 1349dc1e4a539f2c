"""What a server's workers see when they wait for clients, or for each other."""

from evaluator import EVALUATOR, evaluate

WORKERS = 6

# Each worker serves one session, for ever.
EXCLUSIVE = f"""
import os, select, signal, socket
listener = socket.create_server(("", 7000))
for _ in range({WORKERS - 1}):
    if os.fork() == 0:
        break
waiting = select.epoll()
waiting.register(listener, select.EPOLLIN | select.EPOLLEXCLUSIVE)
waiting.poll()
client = listener.accept()[0]
client.sendall(b"hello")
signal.pause()
"""


def test_clients_that_come_together_each_wake_an_exclusive_worker(start_lab):
    lab = start_lab(["/usr/bin/python3", "-c", EXCLUSIVE])
    clients = [lab.client_socket() for _ in range(WORKERS)]
    for client in clients:
        client.setblocking(False)
        client.connect_ex((lab.address, 7000))
    for client in clients:
        client.settimeout(20)
        assert client.recv(5) == b"hello"


def test_a_thread_that_spins_for_ever_holds_nobody_up(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=60) as client:
        evaluate(client, "__import__('_thread').start_new_thread(exec, ('while True: pass', {}))")
        nap = "__import__('time').sleep(0.2)"
        assert evaluate(client, nap) == "None"
        lab.crash()
        assert evaluate(client, nap) == "None"
    assert not any(each.get("divergences") for each in lab.group()["replicas"])
