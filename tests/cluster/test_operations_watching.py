"""What an operator is told: status, doctor, metrics, and the messages for common mistakes."""

import json
import os
import re
import subprocess

import pytest
from harness.lab import UNDERSTUDY, wait_for
from harness.servers import diod
from operating import EXAMPLES, editing, fetch, hang_up, under_load, wait_protected


@pytest.fixture
def server(data):
    return diod(data)


def test_status_says_first_whether_a_crash_would_be_survived(start_lab, server):
    lab = start_lab(server)

    def says(code, words):
        status = lab.understudy("status", check=False)
        return status.returncode == code and words in status.stdout.splitlines()[0]

    wait_for(lambda: says(0, "would survive a crash now"), "protected")
    lab.stop("g1")
    wait_for(lambda: says(3, "no gateway"), "down")
    lab.start("g1")
    lab.stop("backup")
    wait_for(lambda: says(2, "DEGRADED"), "degraded")
    lab.crash("backup")
    wait_for(lambda: says(3, "no primary"), "down")
    lab.crash("a", "b", "c")
    group = json.loads(lab.understudy("status", "--json", check=False).stdout)["groups"][0]
    assert (group["name"], group["epoch"], group["primary"]) == ("group1", 0, None)
    assert [(each["name"], each["role"], each["ready"]) for each in group["replicas"]] == [
        (name, "unreachable", False) for name in "abc"]


@pytest.mark.timed
def test_watch_and_history_show_a_failover(start_lab, server):
    lab = start_lab(server)
    watch = lab.spawn(UNDERSTUDY, "status", "--config", lab.config, "--watch", "--json",
                      on="router", stdout=subprocess.PIPE)

    def next_primary():
        return json.loads(watch.stdout.readline())["groups"][0]["primary"]

    with under_load(lab, server):
        [dead] = lab.crash(next_primary())
        wait_for(lambda: next_primary() not in (dead, None), "a new primary")
    history = lab.understudy("history")
    assert re.search(rf"group1 +\d+ +{lab.primary()} +[1-9]\d* ms +\w", history.stdout)
    assert f'takeovers by "{dead}" are missing' in history.stderr


@pytest.mark.timed
def test_metrics_hold_what_the_alerts_need(start_lab, server):
    lab = start_lab(server)
    with editing(lab) as config:
        for node in config["gateway"] + config["group"][0]["replicas"]:
            node["metrics"] = 9740
    hang_up(lab, "g1")
    lab.stop("a", "b", "c")
    wait_for(lambda: fetch(lab, "g1", "/ready")[0] == 503, "the gateway to give up")
    assert fetch(lab, "g1", "/health")[0] == 200
    lab.start("a")
    wait_for(lambda: fetch(lab, "a", "/ready")[0] == 503, "a lone replica's answer")
    lab.start("b", "c")
    wait_protected(lab)
    lab.spawn(lab.program, "mirror", "--config", lab.config, "--state", lab.folder / "far",
              on="router", stdout=subprocess.DEVNULL)
    wait_for(lambda: all(each.get("mirrors") for each in lab.group()["replicas"]), "a far copy", 60)
    lab.understudy("snapshot take")
    lab.understudy("snapshot schedule", "--every", "1h", "--keep", 1)
    lab.understudy("backed-up")
    with under_load(lab, server):
        pages = {name: fetch(lab, name, "/metrics")[1] for name in ["g1", lab.primary()]}
        assert [fetch(lab, name, "/ready")[0] for name in pages] == [200, 200]
    for page in pages.values():
        subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
    samples = "".join(pages.values())
    assert re.search(r"^understudy_replica_connections\{.*\} 20\d$", samples, re.MULTILINE)
    for name in re.findall(r"understudy_\w+", (EXAMPLES / "alerts.yml").read_text()):
        assert f"\n{name}{{" in samples

    def serves_nobody(page):
        return re.search(r"^understudy_replica_serves_nobody\{.*\} 1$", page, re.MULTILINE)

    assert not serves_nobody(samples)
    lab.stop("g1")
    wait_for(lambda: serves_nobody(fetch(lab, lab.primary(), "/metrics")[1]), "the gauge to rise")


def test_alerts_fire_when_they_should(request):
    cases = request.path.with_name("alerts_test.yml")
    subprocess.run(["promtool", "check", "rules", EXAMPLES / "alerts.yml"], check=True)
    subprocess.run(["promtool", "test", "rules", cases], check=True)


@pytest.mark.timed
def test_doctor_works_beside_running_nodes_and_names_each_fix(start_lab, server):
    lab = start_lab(server)

    def doctor(machine):
        return lab.run(UNDERSTUDY, "doctor", "--config", lab.config, "--state", lab.folder,
                       on=machine, check=False)

    with under_load(lab, server):
        for machine, topics in [("a", ["kernel", "disk latency", "server"]), ("g1", ["TUN"])]:
            healthy = doctor(machine)
            assert healthy.returncode == 0, healthy.stdout
            assert "4 of 4 nodes answer" in healthy.stdout
            assert all(re.search(f"^\\w+ +{topic}", healthy.stdout, re.M) for topic in topics)

    lab.run("sh", "-ec", "cd /proc/sys/net/ipv4; echo 0 >ip_forward; echo 1 >conf/eth0/rp_filter;"
            f"ip address add {lab.address} dev lo", on="g1")
    sick = doctor("g1")
    assert sick.returncode == 1
    for fix in ["net.ipv4.ip_forward=1", "rp_filter=2", "ip address del"]:
        assert fix in sick.stdout
    with editing(lab) as config:
        config["group"][0]["command"] = ["/usr/sbin/absent"]
    assert re.search("FAILED.*install it", doctor("a").stdout)
    (lab.folder / "cluster.key").chmod(0o644)
    assert re.search("FAILED.*chmod o=", doctor("a").stdout)


@pytest.mark.timed
@pytest.mark.slow
def test_doctor_measures_the_disk_against_a_stated_input(start_lab, data):
    lab = start_lab(diod(data))
    for megabytes, verdict in (("0.01", "ok"), ("100000", "FAILED")):
        report = lab.understudy("doctor", "--name", "a", "--state", lab.folder, "--input",
                                megabytes, check=False).stdout
        assert re.search(f"{verdict} +disk speed .* {megabytes} MB/s of input needs", report)


def test_doctor_passes_only_while_a_client_would_be_served(start_lab, server):
    lab = start_lab(server)

    def expect(code, words):
        done = lab.understudy("doctor", check=False)
        assert done.returncode == code and re.search(words, done.stdout), done.stdout

    lab.crash("backup")
    expect(0, "warning +service.*might not survive")
    lab.stop("g1")
    wait_for(lambda: lab.understudy("status", check=False).returncode == 3, "the gateway's loss")
    expect(3, "DOWN +service.*no gateway")
    with editing(lab) as config:
        config["gateway"][0]["name"] = "new"
    expect(3, "DOWN +service.*no gateway")
    lab.crash(*(each.name for each in lab.machines() if each.state == "running"
                and each.kind == "replica"))
    expect(3, "DOWN +service.*no replica answers")


def test_history_outlasts_a_power_loss(start_lab, server):
    lab = start_lab(server)
    lab.understudy("switchover")

    def events():
        return json.loads(lab.understudy("history", "--json").stdout)["events"]

    before = wait_for(lambda: len(events()) > 1 and events(), "the hand-over's record")
    wait_for(lambda: all((lab.folder / each["primary"] / "history").exists() for each in before),
             "the records to be written")
    lab.crash("a", "b", "c")
    lab.start()
    lab.wait_ready()
    assert events()[:len(before)] == before and len(events()) > len(before)


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes root to make a device")
@pytest.mark.parametrize("mode, group, fails", [("600", 0, True), ("660", 0, True),
                                                ("660", 987, False), ("666", 0, False)])
def test_doctor_asks_whether_the_packaged_gateway_can_open_tun(start_lab, data, mode, group, fails):
    lab = start_lab(diod(data))
    groups = data / "group"
    groups.write_text("understudy:x:987:\n")
    done = lab.run("unshare", "--mount", "sh", "-ec",
                   f"mount --bind {groups} /etc/group; mount -t tmpfs devices /dev/net;"
                   f"mknod -m {mode} /dev/net/tun c 10 200; chgrp {group} /dev/net/tun;"
                   f"{UNDERSTUDY} doctor --config {lab.config}", on="g1", check=False)
    assert done.returncode == fails, done.stdout + done.stderr
    assert bool(re.search("FAILED +TUN.*chmod 666", done.stdout)) == fails


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes root to ask in another's name")
def test_doctor_asks_whether_the_packaged_gateway_can_read_the_key(start_lab, data):
    lab = start_lab(diod(data))
    with editing(lab) as config:
        config["key_file"] = "cluster.key"
    script = f"""mount -t tmpfs etc /etc; echo understudy:x:987: >/etc/group
        install -D -m 644 {lab.config} /etc/understudy/understudy.toml; cd /etc/understudy
        install -m 600 {lab.folder}/cluster.key .
        for change in : "chgrp 987 *.key; chmod 640 *.key" "chmod 700 ."; do
          eval "$change"; {UNDERSTUDY} doctor --config *.toml | grep -c 'FAILED.*read.*key'
        done"""
    done = lab.run("unshare", "--mount", "sh", "-c", script, on="g1", check=False)
    assert done.stdout.split() == ["1", "0", "1"], done.stderr


def test_a_gateway_that_cannot_work_says_why_in_one_line(start_lab, server):
    lab = start_lab(server)

    def complaint(*prefix):
        done = lab.run(*prefix, UNDERSTUDY, "gateway", "--config", lab.config, "--name", "g1",
                       on="g1", check=False)
        assert done.returncode == 1 and done.stderr.count("\n") == 1, done.stderr
        return done.stderr

    assert "running already" in complaint()
    lab.stop("g1")
    sink, last = lab.run("ip", "route", "show", lab.address, on="g1").stdout.splitlines()
    assert "dev us-00000000" in sink and last.startswith("blackhole")
    assert "CAP_NET_ADMIN" in complaint("setpriv", "--bounding-set=-all", "--inh-caps=-all")
    lab.run("ip", "address", "add", lab.address, "dev", "lo", on="g1")
    assert "this host's own" in complaint()


def test_a_wrong_key_gets_one_message_for_each_peer(start_lab, server):
    lab = start_lab(server)
    lab.stop("g1")
    key = lab.folder / "other.key"
    lab.run(UNDERSTUDY, "keygen", key)
    assert "exists" in lab.run(UNDERSTUDY, "keygen", key, check=False).stderr
    with editing(lab) as config:
        config["key_file"] = key.name
    lab.start("g1")
    log = lab.machine("g1").log
    wait_for(lambda: "new connections are refused" in log.read_text(), "several attempts")
    assert log.read_text().count("different cluster key") == 3
    assert "different cluster key" in lab.understudy("init", check=False).stderr
    with pytest.raises(ConnectionRefusedError):
        lab.connect(server.port)
