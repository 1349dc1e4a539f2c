"""Runs inside the group until its input ends. Keeps one connection to a peer busy, opens others
one after another, and sends datagrams. Then prints what each connection sent and got back."""

import hashlib
import json
import os
import random
import socket
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

PEER = sys.argv[1], int(sys.argv[2])
done = threading.Event()


def converse(goes_on):
    sent, echoed = hashlib.sha256(), hashlib.sha256()
    with socket.create_connection(PEER) as connection, connection.makefile("rb") as replies:
        while True:
            sent.update(data := os.urandom(random.choice([16, 100, 5000, 70_000])))
            connection.sendall(data)
            echoed.update(replies.read(len(data)))
            if not goes_on():
                break
        connection.shutdown(socket.SHUT_WR)
        echoed.update(replies.read())
    return sent.hexdigest(), echoed.hexdigest()


def until_done():
    return not done.wait(0.002)


def visit():
    return [converse(bool) for _ in iter(until_done, False)]


def send_datagrams():
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        return len([sender.sendto(b"%d " % number * 500, PEER)
                    for number, _ in enumerate(iter(until_done, False))])


with ThreadPoolExecutor(3) as pool:
    tasks = [pool.submit(*each) for each in ([converse, until_done], [visit], [send_datagrams])]
    print("begun", flush=True)
    sys.stdin.read()
    done.set()
stream, visits, datagrams = (task.result() for task in tasks)
print(json.dumps({"connections": [stream, *visits], "datagrams_sent": datagrams}))
