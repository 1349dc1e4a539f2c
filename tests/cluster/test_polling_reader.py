"""A server that polls for input, and never waits. The test counts its reads, and times nothing."""

SIZE = 20_000
MESSAGES = 14

POLLS = f"""
import os, socket
client = socket.create_server(("", 7000)).accept()[0]
def poll():
    try:
        return len(client.recv({SIZE}, socket.MSG_DONTWAIT))
    except BlockingIOError:
        os.sched_yield()
        return 0
while True:
    assert not any(poll() for _ in range(30_000))
    client.send(b"\\n")
    reads = []
    while sum(reads) < {SIZE}:
        reads += filter(None, [poll()])
    client.send(b"%d\\n" % len(reads))
"""


def test_polling_between_messages_does_not_get_them_cut_up(start_lab):
    lab = start_lab(["/usr/bin/python3", "-c", POLLS])
    with lab.connect(7000, timeout=300) as client, client.makefile() as lines:
        reads = []
        for _ in range(MESSAGES):
            lines.readline()
            client.sendall(bytes(SIZE))
            reads.append(int(lines.readline()))
    assert min(reads[MESSAGES // 2:]) <= 2, reads
