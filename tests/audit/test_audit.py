"""A fixed share of the audit, and proof that each of its checks can fail."""

import copy
import dataclasses
import os
import re
import shutil
import tempfile
from pathlib import Path

import pytest

from .check import Verdict, load
from .packets import ACK, FIN, RST
from .redis_dialect import command
from .run import Plan, run

TIME_REPLY = re.compile(rb"\*2\r\n\$10\r\n(\d+)\r\n\$\d\r\n(\d+)\r\n")
QUICK_SHARE = {
    "redis": ["crash_primary", "freeze_primary", "part_primary_from_backups", "kill_server",
              "crash_all_three"],
    "diod": ["crash_while_backup_lags", "wipe_disk", "move_flows_during_crash",
             "slow_replication", "lose_both_backups", "export_while_serving"],
}

pytestmark = pytest.mark.timed


@pytest.fixture(scope="module", params=[
    pytest.param(name, marks=pytest.mark.xdist_group(f"audit-{name}")) for name in QUICK_SHARE])
def original(request, tmp_path_factory):
    folder, kinds = tmp_path_factory.mktemp("audit"), QUICK_SHARE[request.param]
    own_disks = os.access("/dev/loop-control", os.W_OK)
    run(Plan(request.param, faults=len(kinds), kinds=kinds, host_disks=not own_disks), folder)
    failures = request.session.testsfailed
    yield load(folder)
    if request.session.testsfailed == failures:
        shutil.rmtree(folder)


def outage(recording):
    return next(fault for fault in recording.faults if "back" in fault)


def client(recording, role):
    return next(session for session in recording.sessions if session.role == role)


def server_packets(recording, role="streaming"):
    port = client(recording, role).port
    return [packet for packet in recording.packets if packet.from_server and packet.port == port]


def insert_after(recording, earlier, packet, **changes):
    recording.packets.insert(recording.packets.index(earlier) + 1,
                             dataclasses.replace(packet, **{"time": earlier.time, **changes}))


def delay_replies(session, start, seconds):
    session.received = [(max(when, start + seconds) if when > start else when, data)
                        for when, data in session.received]


def append_twice(recording):
    """The records now show a server that ran an append which the client had sent only once."""
    sent = client(recording, "busy").sent
    if recording.protocol == "redis":
        first = next(at for at, (_, data) in enumerate(sent)
                     if data.startswith(b"*3\r\n$6\r\nAPPEND") and data.count(b"\r\n*") == 0)
    else:
        first = next(at for at, (_, data) in enumerate(sent) if data[4] == 118)
    answer = next(at for at, (when, _) in enumerate(client(recording, "busy").received)
                  if when > sent[first][0])
    del sent[first], client(recording, "busy").received[answer]


def lose_an_acknowledged_request(recording):
    client(recording, "busy").received.pop()


def acknowledge_unsent_bytes(recording):
    packet = server_packets(recording)[50]
    packet.acknowledged = (packet.acknowledged + 100_000) % (1 << 32)


def acknowledge_before_the_commit(recording):
    """Claims that replication was slow during the whole run."""
    recording.faults[0]["slowed"] = {"from": 0, "until": outage(recording)["start"], "seconds": 0.1}


def resend_another_byte(recording):
    packet = next(each for each in server_packets(recording) if each.data)
    insert_after(recording, packet, packet, data=bytes([packet.data[0] ^ 1]))


def accept_twice(recording):
    packets = server_packets(recording)
    insert_after(recording, packets[50], packets[0], sequence=packets[0].sequence ^ 1)


def end_early(recording):
    packet = [each for each in server_packets(recording) if each.data][50]
    insert_after(recording, packet, packet, data=b"", flags=ACK | FIN)


def reset(recording):
    packet = server_packets(recording)[50]
    insert_after(recording, packet, packet, data=b"", flags=RST)


def repeat_a_reply(recording):
    received = client(recording, "quiet").received
    received.append(received[-1])


def let_the_old_primary_through(recording):
    packets = server_packets(recording)
    old, new = next(pair for pair in zip(packets, packets[1:])
                    if (pair[1].stamp - pair[0].stamp) % (1 << 32) > 2000)
    insert_after(recording, new, old)


def resume_late(recording):
    fault = next(each for each in recording.faults if "back" not in each)
    delay_replies(client(recording, "streaming"), fault["start"], 1.6)


def stall_again_after_the_return(recording):
    """However long the repairs may take, the outage is over once all clients are served."""
    fault = outage(recording)
    fault["end"] += 10
    visitor = next(each for each in reversed(recording.sessions)
                   if each.role == "visitor" and each.opened < fault["end"])
    delay_replies(visitor, visitor.connected, 1.6)


def refuse_with_a_majority(recording):
    client(recording, "visitor").outcome = "refused"


def acknowledge_without_a_majority(recording):
    """Has the majority lost just before a request that the server acknowledged."""
    fault, session = outage(recording), client(recording, "streaming")
    fault["lost"] = [when for when, _ in session.sent if when < fault["start"]][-20]


def serve_without_a_majority(recording):
    outage(recording)["back"] = outage(recording)["end"]


def ignore_a_newcomer(recording):
    session = next(each for each in recording.sessions
                   if each.opened > outage(recording)["lost"] + 1.9)
    session.ended += 0.5


def refuse_slowly(recording):
    for session in recording.sessions:
        session.ended += 0.15 * (session.outcome == "refused")


def refuse_without_a_reset(recording):
    recording.packets[:] = [each for each in recording.packets if not each.flags & RST]


def never_return(recording):
    delay_replies(client(recording, "streaming"), outage(recording)["lost"], 60)


def miss_a_packet(recording):
    recording.packets.remove(next(each for each in server_packets(recording) if each.data))


def shrink_the_window(recording):
    for packet in server_packets(recording)[50:]:
        packet.window //= 2


def exported_logs(recording):
    if recording.protocol != "diod":
        pytest.skip("only diod's files are modelled")
    export = next(fault for fault in recording.faults if "exports" in fault)["exports"][0]
    return export, max(export["files"], key=lambda name: len(export["files"][name]))


def export_another_byte(recording):
    export, name = exported_logs(recording)
    export["files"][name] = "00" + export["files"][name]


def export_too_early(recording):
    export, _ = exported_logs(recording)
    export["asked"] = export["finished"] + 1


def export_two_moments(recording):
    export, name = exported_logs(recording)
    export["asked"], export["files"][name] = 0, ""


def lose_a_background_connection(recording):
    recording.background["intact"] = False


def pause_the_background(recording):
    recording.background["timeline"][0]["pause_ms"] = 1600


def rewrite_times(recording, change):
    if recording.protocol != "redis":
        pytest.skip("only Redis tells the time")

    def rewritten(found):
        return command(*divmod(int(change(int(found[1]) + int(found[2]) / 1e6) * 1e6), 1_000_000))

    for session in recording.sessions:
        session.received = [(when, TIME_REPLY.sub(rewritten, data))
                            for when, data in session.received]


def turn_the_clock_back(recording):
    rewrite_times(recording, lambda now: now - 60 * (now > outage(recording)["lost"]))


def turn_the_old_servers_clock_back(recording):
    """A restart excuses nothing that connections from before it see."""
    turn_the_clock_back(recording)
    fault = outage(recording)
    fault["ending"] = {"from": fault["start"], "until": fault["end"]}
    recording.sessions[:] = [each for each in recording.sessions if each.opened < fault["start"]]


def stop_the_clock(recording):
    rewrite_times(recording, lambda now: min(now, recording.faults[0]["start"]))


def outlive_the_restart(recording):
    fault = next(each for each in recording.faults if "ending" not in each)
    fault["ending"] = {"from": fault["start"], "until": fault["start"]}


@pytest.mark.skipif(os.geteuid() != 0, reason="PostgreSQL runs as another user")
def test_postgres_keeps_its_commits_through_a_crash_and_a_restart():
    """Its folder is one that the user `postgres` can reach."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(0o755)
        run(Plan("postgres", faults=2, kinds=["crash_primary", "restart_server"], load=0,
                 host_disks=not os.access("/dev/loop-control", os.W_OK)), folder)
        recording = load(folder)
    verdict = Verdict(recording)
    assert not verdict.broken and verdict.evidence["ended connections"], verdict.report()
    for fault in recording.faults:
        fault.pop("ending", None)
    assert "output" in Verdict(recording).broken


def test_the_promises_hold(original):
    verdict = Verdict(original)
    assert not verdict.broken, verdict.report()
    for judged in ("replies", "resent bytes", "takeovers", "stalled connections", "refusals"):
        assert verdict.evidence[judged], verdict.report()


@pytest.mark.parametrize("doctor, promise, complaint", [
    (append_twice, "once", " got "),
    (lose_an_acknowledged_request, "once", "never answered"),
    (acknowledge_unsent_bytes, "once", "acknowledged unsent"),
    (acknowledge_before_the_commit, "once", "before a second disk"),
    (resend_another_byte, "output", "differs from its first copy"),
    (accept_twice, "output", "second SYN-ACK"),
    (end_early, "output", "FIN"),
    (reset, "output", "reset"),
    (repeat_a_reply, "output", "a reply to no request"),
    (let_the_old_primary_through, "fence", "earlier primary"),
    (resume_late, "pause", "waited"),
    (stall_again_after_the_return, "pause", "waited"),
    (refuse_with_a_majority, "pause", "refused"),
    (acknowledge_without_a_majority, "stall", "acknowledged without"),
    (serve_without_a_majority, "stall", "answered without"),
    (serve_without_a_majority, "stall", "accepted without"),
    (ignore_a_newcomer, "stall", "not refused"),
    (refuse_slowly, "stall", "most refusals"),
    (refuse_without_a_reset, "stall", "no reset"),
    (never_return, "return", "after the majority's return"),
    (turn_the_clock_back, "clock", "moved -"),
    (turn_the_old_servers_clock_back, "clock", "moved -"),
    (stop_the_clock, "clock", "moved +"),
    (outlive_the_restart, "restart", "outlived"),
    (shrink_the_window, "window", "went back"),
    (export_another_byte, "export", "never held"),
    (export_too_early, "export", "answered before the export"),
    (export_two_moments, "export", "a later one"),
    (lose_a_background_connection, "output", "background"),
    (pause_the_background, "pause", "background"),
    (miss_a_packet, "records", "disagree"),
])
def test_doctored_records_are_caught(original, doctor, promise, complaint):
    recording = dataclasses.replace(
        original, sessions=copy.deepcopy(original.sessions), faults=copy.deepcopy(original.faults),
        background=copy.deepcopy(original.background),
        packets=[copy.copy(packet) for packet in original.packets])
    doctor(recording)
    assert any(complaint in text for _, text in Verdict(recording).violations[promise])
