"""bench/fleet, with a lab's spare machines standing in for separate ones."""

import subprocess
import sys

import pytest
from harness.fleet_faults import victims
from harness.fleet_plan import Fleet, generators_for, share_out
from harness.lab import ROOT, wait_for
from harness.servers import redis

FLEET = [sys.executable, ROOT / "bench/fleet"]


def test_the_full_fleet_is_uneven_over_groups_and_even_over_clients():
    addresses = Fleet(["replica"] * 384, ["client"] * 32, 128).addresses()
    shares = share_out(addresses, 400_000, skew=0.3, clients=32, spread=4)
    by_client = [sum(generators_for(share)) for share in shares]
    by_group = [sum(share.get(address, 0) for share in shares) for address in addresses]
    assert abs(sum(by_client) - 400_000) <= 16
    assert max(by_client) < 1.05 * min(by_client)
    assert max(by_group) > 3 * 3125 and min(by_group) > 2000


def test_groups_that_share_machines_have_distinct_machines_and_ports():
    fleet = Fleet([f"host{number}" for number in range(6)], ["client"], 7)
    groups = [fleet.replicas(group) for group in range(7)]
    assert all(len({replica.host for replica in group}) == 3 for group in groups)
    assert len({(replica.host, replica.port) for group in groups for replica in group}) == 21


def test_a_groups_load_comes_from_its_own_pool():
    addresses = Fleet(["replica"] * 384, ["client"] * 32, 128).addresses()
    shares = share_out(addresses, 400_000, skew=0.3, clients=32, spread=4, pools=8)
    assert all(set(share) == set(addresses[client % 8::8]) for client, share in enumerate(shares))


def test_a_quarter_of_the_primaries_leaves_every_group_a_majority():
    fleet = Fleet([f"host{number}" for number in range(24)], ["client"], 24)
    groups = [[replica.host for replica in fleet.replicas(group)] for group in range(24)]
    struck = set(victims(fleet, "quarter", sorted(group[0] for group in groups)))
    assert len(struck) == 6 and all(len(struck & set(group)) <= 1 for group in groups)


@pytest.mark.timed
def test_a_fleet_runs_from_its_bundle_through_a_crash(start_lab, data, tmp_path):
    lab = start_lab(redis(data), bare=True, spares=5)
    replicas, clients = ["spare1", "spare2", "spare3"], ["spare4", "spare5"]
    bundle, work, out = (["--" + name, tmp_path / name] for name in ("bundle", "work", "out"))
    subprocess.run([*FLEET, "bundle", *bundle], check=True)
    lab.run(*FLEET, "configure", *bundle, *work, "--groups", 2,
            "--replicas", *replicas, "--clients", *clients)
    for machine in replicas:
        lab.spawn(*FLEET, "replica", *work, *out, "--state", lab.folder / "state", on=machine)
    for machine in clients:
        lab.spawn(*FLEET, "gateway", *work, *out, on=machine)
    lab.run(*FLEET, "understudy", *work, "init")

    loads = [lab.spawn(*FLEET, "load", *work, *out, "--connections", 200, "--seconds", 6,
                       on=machine) for machine in clients]
    wait_for(lambda: sum("measuring" in log.read_text() for log in out[1].glob("load*.log")) == 2,
             "the load")
    lab.crash("spare1")
    assert [load.wait(timeout=60) for load in loads] == [0, 0]

    summary = subprocess.run([*FLEET, "summary", out[1]], capture_output=True, text=True)
    assert "PASSED: 200 of 200 connections verified" in summary.stdout
    assert "Cores used by the gateways of a machine (2)" in summary.stdout
