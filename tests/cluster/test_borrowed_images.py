"""The primary's checkpoints have a backup's memory image."""

from harness.lab import wait_for
from harness.recovery import copies_made_by
from harness.servers import redis
from test_log_room import store


def test_a_borrowed_image_outlasts_a_power_loss_and_its_makers_disk(start_lab, data):
    lab = start_lab(redis(data, "--appendonly", "yes"), set=['log_size = "64MiB"'])

    def checkpoints():
        return {each["name"]: each["checkpoint"] for each in lab.group()["replicas"]
                if each["reachable"]}

    with lab.connect(6379, timeout=120) as client:
        client.sendall(b"CLIENT SETNAME kept\r\n")
        assert client.recv(5) == b"+OK\r\n"
        store(client, 9)
        borrower = wait_for(
            lambda: next((name for name, made in checkpoints().items() if made["borrowed"]), None),
            "a borrowed image", timeout=120)
        others = {name: made for name, made in checkpoints().items() if name != borrower}
        maker = max(others, key=lambda name: others[name]["count"])

        lab.crash("a", "b", "c")
        lab.wipe(maker)
        copies = len(copies_made_by(lab, borrower))
        lab.start()
        lab.wait_ready(120)
        assert len(copies_made_by(lab, borrower)) == copies
        wait_for(lambda: not lab.understudy("switchover", "--to", borrower, check=False).returncode,
                 "the switchover", timeout=120)
        client.sendall(b"CLIENT GETNAME\r\n")
        assert client.recv(10) == b"$4\r\nkept\r\n"
