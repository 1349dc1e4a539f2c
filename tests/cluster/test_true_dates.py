"""The server's time of day after an outage, and the restart that spares NFS's locks."""

import re
import termios
import time

import pytest
from evaluator import EVALUATOR, SOURCE, evaluate
from harness.lab import UNDERSTUDY, wait_for
from harness.rolling import roll
from test_known_issues import expect, still_open
from upgrading import old_programs

TIME = "__import__('time')"


def freeze(lab, seconds):
    lab.pause(*"abc")
    time.sleep(seconds)
    lab.resume()


def lateness(client):
    """The least and the most that it can be."""
    before, told = time.time(), float(evaluate(client, f"{TIME}.time()"))
    return before - told, time.time() - told


def starts(lab):
    group = lab.led_group()
    return next(each["server"]["starts"] for each in group["replicas"]
                if each["name"] == group["primary"])


def test_the_date_is_true_after_an_outage_that_the_other_clock_leaves_out(start_lab):
    lab = start_lab(EVALUATOR)
    assert lab.led_group()["clock"] == {"hold_clock": False, "restart_after_outage": "never"}
    with lab.connect(7000, timeout=120) as client:
        began, before = time.monotonic(), float(evaluate(client, f"{TIME}.monotonic()"))
        freeze(lab, 5)
        assert min(lateness(client)) < 1
        shown = float(evaluate(client, f"{TIME}.monotonic()")) - before
        assert shown < time.monotonic() - began - 4
    wait_for(lambda: "time of day leapt over" in lab.understudy("status", check=False).stdout,
             "a note of the leap")


@pytest.mark.slow
def test_monotonic_time_awaits_a_client_that_dials_while_no_gateway_runs(start_lab):
    lab = start_lab(EVALUATOR)
    for pause in 8, 0:
        with lab.connect(7000, timeout=120) as client:
            began, before = time.monotonic(), float(evaluate(client, f"{TIME}.monotonic()"))
        time.sleep(pause)
    wait_for(lambda: lab.group()["connections"] == 0, "the last connection's end")
    lab.stop("g1")
    time.sleep(6)
    lab.start("g1")
    lab.wait_ready()
    with lab.connect(7000, timeout=120) as client:
        after = float(evaluate(client, f"{TIME}.monotonic()"))
    assert after - before < time.monotonic() - began - 4


def test_a_server_on_the_port_of_nfs_has_its_clock_held(start_lab):
    lab = start_lab([*EVALUATOR[:-1], SOURCE.replace("7000", "2049")])
    assert 'hold_clock = true, restart_after_outage = "270s"' in lab.understudy(
        "status", check=False).stdout
    with lab.connect(2049, timeout=120) as client:
        evaluate(client, "1")
        lab.crash(*"abc")
        time.sleep(5)
        lab.start()
        assert max(lateness(client)) > 3


def test_a_server_on_the_port_of_smb_sees_no_leap_and_soon_the_true_date(start_lab):
    lab = start_lab([*EVALUATOR[:-1], SOURCE.replace("7000", "445")])
    clocks = f"{TIME}.time(), {TIME}.monotonic()"
    with lab.connect(445, timeout=120) as client:
        before = eval(evaluate(client, clocks))
        lab.crash(*"abc")
        time.sleep(25)
        lab.start()
        after = eval(evaluate(client, clocks))
        assert after[0] - before[0] < 2 + 6 * (after[1] - before[1])
        wait_for(lambda: min(lateness(client)) < 1, "the true date", 60)


@pytest.mark.slow
def test_an_nfs_clients_back_off_does_not_use_up_the_hold(start_lab):
    """Left alone, the client would send its request again 205 s after the first time."""
    lab = start_lab([*EVALUATOR[:-1], SOURCE.replace("7000", "2049")])
    with lab.connect(2049, timeout=10) as client:
        evaluate(client, "1")
        lab.crash("g1")
        client.sendall(b"2\n")
        time.sleep(155)
        lab.start("g1")
        assert client.recv(2) == b"2\n"
    assert starts(lab) == 1


@pytest.mark.parametrize("handler", ["os._exit(0)", "None"], ids=["stops", "refuses"])
def test_a_long_outage_restarts_the_server_before_it_sees_the_leap(start_lab, data, handler):
    lab = start_lab(EVALUATOR, data=data,
                    set=['restart_after_outage = "5s"', 'stop_timeout = "2s"'])
    note = f"open('{data}/note', 'w').write(str({TIME}.time()))"
    with lab.connect(7000, timeout=120) as client:
        evaluate(client, f"__import__('signal').signal(15, lambda *_: ({note}, {handler}))")
        lab.pause(*"abc")
        time.sleep(8)
        ended = time.time()
        lab.resume()
        assert client.recv(1) == b""
    wait_for(lambda: starts(lab) == 2, "the new server")
    lab.wait_ready()
    with lab.connect(7000, timeout=120) as client:
        assert float(evaluate(client, f"open('{data}/note').read()")) < ended - 5
        assert min(lateness(client)) < 1


def unacknowledged_bytes_after(lab, fault):
    """What the server sees at a request that was sent in an outage, which lost its last output.
    smbd ends a session whose lease break has waited for 6 s, by the time of day."""
    with lab.connect(7000, timeout=120) as client:
        evaluate(client, "__import__('signal').signal(1, lambda *_: client.send(b'break '))")
        evaluate(client, "(fcntl := __import__('fcntl'))")
        lab.cut(source="g1", to="client")
        lab.understudy("reload")
        time.sleep(0.5)
        {"freeze": lab.pause, "power": lab.crash, "gateway": lab.pause}[fault](
            *(["g1"] if fault == "gateway" else "abc"))
        client.sendall(f"fcntl.ioctl(client, {termios.TIOCOUTQ}, bytes(4))[0], "
                       f"{TIME}.time()\n".encode())
        lab.heal()
        lab.shape("client", delay_ms=50)
        time.sleep(4)
        ended = time.time()
        lab.start() if fault == "power" else lab.resume()
        output, count, date = re.fullmatch(r"(.*)\((\d+), (.*)\)\n",
                                           client.makefile().readline()).groups()
    assert output == "break " and float(date) > ended - 1
    return int(count)


@pytest.mark.parametrize("fault", [pytest.param("freeze", marks=pytest.mark.slow), "power",
                                   pytest.param("gateway", marks=pytest.mark.slow)])
def test_after_an_outage_output_is_acknowledged_before_the_server_runs(start_lab, fault):
    assert unacknowledged_bytes_after(start_lab(EVALUATOR), fault) == 0


@pytest.mark.slow
@still_open("old-runtime-runs-before-output-is-acknowledged")
def test_a_server_under_the_runtime_of_0_6_0_waits_for_that_too(start_lab):
    lab = start_lab(EVALUATOR, program=old_programs("0.6.0") / "understudy")
    roll(lab, UNDERSTUDY, "a", "b", "c")
    expect(unacknowledged_bytes_after(lab, "freeze") == 0, "the server ran first")


@pytest.mark.slow
def test_a_hold_of_0_6_0_neither_grows_nor_leaps_nor_misdates_files(start_lab):
    lab = start_lab(EVALUATOR, gateways=2, program=old_programs("0.6.0") / "understudy")

    def restart(*words):
        return lab.run(UNDERSTUDY, "restart", "--config", lab.config, *words, on="router").stdout

    with lab.connect(7000, timeout=120) as client:
        evaluate(client, "1")
        freeze(lab, 8)
        evaluate(client, "1")
        lab.wait_ready()
        roll(lab, UNDERSTUDY, "a", "b", "c")
        inherited = lateness(client)
        assert max(inherited) > 5
        freeze(lab, 8)
        evaluate(client, "1")
        assert min(lateness(client)) <= max(inherited)
    lab.wait_ready()
    assert "waits for `understudy restart --set-clock`" in restart()
    with lab.connect(7000, timeout=120) as client:
        assert max(lateness(client)) > 5
    assert "has moved from runtime" in restart("--set-clock")
    with lab.connect(7000, timeout=120) as client:
        assert min(lateness(client)) < 1


@pytest.mark.slow
def test_status_names_the_longest_entry(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=120) as client:
        began = time.monotonic()
        evaluate(client, "sum(range(50_000_000))")
        took = (time.monotonic() - began) * 1000
    told = wait_for(lambda: re.search(r"longest: (\d+) ms to run one entry, \d+ ms of waiting",
                                      lab.understudy("status", check=False).stdout), "a primary")
    assert int(told[1]) > min(took / 2, 200)
