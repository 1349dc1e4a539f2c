"""Groups that each have their own gateways, in one configuration."""

import json
import subprocess

from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, wait_for
from operating import editing, hang_up
from test_ipv6 import connect


def carried(lab):
    return {gateway["name"]: {name for name, group in gateway["groups"].items() if group["primary"]}
            for gateway in lab.status()["gateways"] if gateway["reachable"]}


def test_a_group_moves_to_another_pool_with_its_connections(start_lab):
    lab = start_lab(EVALUATOR, gateways=2, pools=2)

    def put_in(pool, expected):
        with editing(lab) as config:
            config["group"][0]["pool"] = pool
        hang_up(lab)
        wait_for(lambda: carried(lab) == expected, f"the gateways of {pool} alone to carry it")

    with lab.connect(7000, timeout=60) as connection:
        put_in("pool1", {"g1": {"group1"}, "g2": set()})
        put_in(["pool1", "pool2"], {"g1": {"group1"}, "g2": {"group1"}})
        assert evaluate(connection, "1") == "1"
        lab.route("g2")
        put_in("pool2", {"g1": set(), "g2": {"group1"}})
        assert evaluate(connection, "2") == "2"

        # Beside a dead peer, a replica that has crashed needs every gateway of its pool, and no
        # other.
        lab.wait_ready()
        lab.crash("g1", "a", "b")
        lab.start("b")
        assert evaluate(connection, "3") == "3"


def test_a_server_still_reaches_a_group_that_has_left_its_pool(start_lab):
    peer = "198.18.0.2"
    lab = start_lab(EVALUATOR, groups=2, gateways=2, pools=2, ipv6=True,
                    set=[f'outbound = ["{peer}:7000"]'])
    lab.addresses = ["198.18.0.1"]

    def put_peer_in(pool):
        with editing(lab) as config:
            config["group"][1]["pool"] = pool

    def routes():
        return lab.run("ip", "route", "show", "table", "all", "proto", "117", on="g1").stdout

    own_routes = routes()
    for apply in lambda: hang_up(lab, "g1"), lambda: (lab.stop("g1"), lab.start("g1")):
        put_peer_in(["pool1", "pool2"])
        hang_up(lab, "g1")
        assert peer in routes()
        put_peer_in("pool2")
        apply()
        wait_for(lambda: routes() == own_routes, "the routes to follow the configuration")
    lab.wait_ready()
    with connect(lab, 7000) as connection:
        ask = f"socket.socket().connect_ex(({peer!r}, 7000))"
        wait_for(lambda: evaluate(connection, ask) == "0", "the other group's server")


def write_fleet(folder, groups):
    """Nothing listens on port 1."""
    def node(name, host):
        return f'name = "{name}", address = "{host}:1", metrics = "{host}:2"'

    lines = ['key_file = "key"', f'gateway = [{{{node("g", "127.9.0.1")}, pool = "east"}}]',
             "[defaults]", 'command = ["true"]', 'pool = "east"']
    for group in range(1, groups + 1):
        replicas = (f'{{{node(f"r{group}-{slot}", f"127.8.{slot}.{group}")}}}' for slot in range(3))
        lines += ["[[group]]", f'name = "s{group}"', f'virtual_address = "198.18.0.{group}"',
                  f"replicas = [{', '.join(replicas)}]"]
    (folder / "fleet.toml").write_text("\n".join(lines))
    subprocess.run([UNDERSTUDY, "keygen", folder / "key"], check=True)
    return folder / "fleet.toml"


def understudy(config, *words):
    return subprocess.run([UNDERSTUDY, *words, "--config", config], capture_output=True, text=True)


def test_status_sums_up_a_fleet_on_one_screen(tmp_path):
    config = write_fleet(tmp_path, 200)
    done = understudy(config, "status")
    lines = done.stdout.splitlines()
    assert done.returncode == 3 and len(lines) < 24
    assert lines[0] == "0 of 200 groups would survive a crash now; 200 DOWN"
    assert "no replica answers on 600 machine(s)" in done.stdout and "and 190 more" in done.stdout
    assert understudy(config, "status", "--all").stdout.count("DOWN, no replica answers") == 200


def test_targets_lists_every_node_that_has_metrics(tmp_path):
    config = write_fleet(tmp_path, 2)
    config.write_text(config.read_text().replace(', metrics = "127.8.2.2:2"', ""))
    done = understudy(config, "targets")
    targets = {target["labels"]["node"]: target for target in json.loads(done.stdout)}
    assert len(targets) == 6 and '"r2-2"' in done.stderr
    assert targets["r2-1"] == {"targets": ["127.8.1.2:2"], "labels": {
        "node": "r2-1", "node_kind": "replica", "pool": "east", "machine": "127.8.1.2"}}
