"""More input than the links between replicas can take."""

import pytest
from harness.lab import wait_for
from harness.load import Load
from harness.servers import diod


@pytest.mark.slow
def test_status_names_the_backlog_and_bulk_that_waits_outlives_a_crash(start_lab, data):
    lab = start_lab(diod(data))
    for name in "abc":
        lab.run(*f"tc qdisc replace dev to-{name} root tbf rate 80mbit burst 256k latency 20ms"
                .split(), on="router")
    primary = lab.primary()
    lab.run(*f"tc qdisc del dev to-{primary} root".split(), on="router")
    with Load(lab, diod(data), preset="upload") as load:
        wait_for(lambda: "held back: the disks, or the links"
                 in lab.understudy("status", check=False).stdout, "status to name the backlog")
        [window] = [each["window"] for each in lab.group()["replicas"] if each["name"] == primary]
        assert window["bytes"] < 4 << 20
        lab.crash(primary)
        load.wait_until_flowing()
        load.finish().check(max_pause_ms=float("inf"))
