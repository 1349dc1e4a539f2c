"""Gives a verdict on each promise, from a recording alone."""

import bisect
import itertools
import json
import math
import statistics
import struct
from collections import defaultdict, deque
from dataclasses import dataclass
from datetime import datetime, timezone

from .exports import export_faults
from .packets import read_packets
from .record import DIALECTS
from .records import CLIENTS, FAULTS, LOAD, PACKETS, Recording, read_lines, read_sessions
from .service_checks import CHECKS, PAUSE_SECONDS
from .wire import flows_by_ports

# By what an outage left running: when refusals must have begun, and how long most and all may take.
# A lone primary serves until it steps down. A gateway that has had no client for a while dials for
# 0.3 s before it refuses. Two unfit replicas may hold elections, for which a SYN waits 0.8 s.
REFUSAL_SECONDS = {"no primary": (1.5, 0.1, 0.5), "primary": (1.9, 0.1, 0.5),
                   "unfit pair": (1.5, 1, 1), "unknown": (1.9, 1, 1)}
# No time is promised for resuming after a lost majority. This tells slow from never.
RETURN_SECONDS = 30
CLOCK_WINDOW_SECONDS = 5
BACKGROUND = "background load"

PROMISES = {
    "records": "The records are complete",
    "once": "1. Acknowledged bytes arrive once, in order",
    "output": "2. Output is continuous, with no reset",
    "fence": "3. No packet from an old primary",
    "pause": "4. Resumption within 1.5 s",
    "stall": "5. Refusal and stall without a majority",
    "return": "6. Resumption when the majority returns",
    "clock": "The server's clock runs, and never goes back",
    "window": "The window's edge never moves back",
    "restart": "A restart ends every connection, and service returns",
    "export": "An export is one moment, after all that was answered",
    "alike": "No copy of the server diverges",
    "exec": "A command runs once, with each byte once",
    "fresh": "Views and host files are fresh, and never mixed",
    "files": "Files hold what was answered, through a death or a full volume",
    "death": "A deadly request costs only its process",
    "full": "A full volume refuses, says so, and can grow",
    "ports": "Only published ports are reached",
    "outbound": "An outbound connection keeps promises 1 to 4",
}


@dataclass(slots=True)
class Exchange:
    request: object
    asked: float
    end: int  # The request's, in the stream.
    opened: float  # Its connection.
    reply: object = None
    answered: float | None = None


def load(folder):
    lines = read_lines(folder / CLIENTS)
    faults = read_lines(folder / FAULTS) if (folder / FAULTS).exists() else []
    return Recording(lines[0]["protocol"], read_sessions(lines),
                     read_packets(folder / PACKETS, lines[0]["address"]), faults,
                     lines[-1].get("dropped"),
                     [(line["time"], line["seconds"]) for line in lines
                      if line["event"] == "starved"],
                     [(line["time"], line["idle"], line["all"]) for line in lines
                      if line["event"] == "processors"],
                     json.loads((folder / LOAD).read_text()) if (folder / LOAD).exists() else None)


def joined(chunks):
    return b"".join(data for _, data in chunks)


def messages(chunks, dialect):
    """Yields (message, when its last byte passed, its end in the stream)."""
    stream, at = joined(chunks), 0
    ends = list(itertools.accumulate(len(data) for _, data in chunks))
    while parsed := dialect.parse(stream, at):
        message, at = parsed
        yield message, chunks[bisect.bisect_left(ends, at)][0], at


def clock(when):
    return datetime.fromtimestamp(when, timezone.utc).strftime("%H:%M:%S.%f")[:-3]


class Verdict:
    """`violations` maps each promise to (time, text), and `evidence` counts what was judged."""

    def __init__(self, recording):
        self.violations = {promise: [] for promise in PROMISES}
        self.evidence = defaultdict(int)
        self.pauses = defaultdict(float)  # The longest, for each index in `faults`.
        self.faults = sorted(recording.faults, key=lambda fault: fault["start"])
        self._starts = [fault["start"] for fault in self.faults]
        self._outages = [dict(fault) for fault in self.faults if "back" in fault]
        self._endings = [self._close_ending(fault["ending"], recording.sessions)
                         for fault in self.faults if "ending" in fault]
        self.longest_pause = 0  # With a majority.
        self.late_load = []  # (start, end) of the background load's waits that were too long.
        self._untried = {promise for promise, _ in CHECKS.values()} - {"records"}
        self._waits = []  # (who, purpose, start, end)
        self._dialect, self._starved = DIALECTS[recording.protocol], recording.starved
        self._processors = recording.processors
        flows, everything, appends = flows_by_ports(recording.packets), [], []
        for session in recording.sessions:
            exchanges = self._pair(session)
            everything += exchanges
            appends += self._dialect.appends(exchanges)
            self._check_replies(session, exchanges)
            self._note_waits(session, exchanges)
            self._check_ended(session, exchanges)
            flow = next((each for each in flows[session.port, session.server_port]
                         if each.start > session.opened - 0.01), None)
            if flow:
                self._check_flow(session, flow, exchanges)
                self._check_commit_times(session, flow)
                self._check_stalls(session, flow, exchanges)
                self._check_refused_by_reset(session, flow)
            else:
                self._flag("records", session.opened, f"no packets of the {session}")
        for when, text in self._dialect.shared_faults(everything):
            self._flag("once", when, text)
        self._check_clock(everything)
        self._check_refusals(recording.sessions)
        self._check_exports(appends)
        self._check_services()
        if recording.background:
            self._check_background(recording.background)
        self._close_outages(recording.sessions)
        for wait in self._waits:
            self._check_wait(*wait)
        for session in recording.sessions:
            self._check_outcome(session)
        self._check_completeness(recording)

    @property
    def broken(self):
        return {promise for promise, found in self.violations.items() if found}

    def fault_at(self, when):
        """The index of the last fault that began before then, or -1."""
        return bisect.bisect(self._starts, when) - 1

    def _flag(self, promise, when, text):
        self.violations[promise].append((when, text))

    def _pair(self, session):
        exchanges, waiting = [], defaultdict(deque)
        for request, when, end in messages(session.sent, self._dialect):
            exchanges.append(Exchange(request, when, end, session.opened))
            waiting[self._dialect.tag(request)].append(exchanges[-1])
        try:
            for reply, when, _ in messages(session.received, self._dialect):
                queue = waiting[self._dialect.tag(reply)]
                if not queue or queue[0].asked > when:
                    raise ValueError("a reply to no request")
                queue[0].reply, queue[0].answered = reply, when
                queue.popleft()
        except ValueError as error:
            self._flag("output", session.ended or session.opened, f"{session}: {error}")
        return exchanges

    def _check_replies(self, session, exchanges):
        model = self._dialect.Model()
        for each in itertools.takewhile(lambda each: each.answered, exchanges):
            self.evidence["replies"] += 1
            try:
                right = model.accepts(each.request, each.reply)
            except (TypeError, ValueError, struct.error):
                right = False
            if not right:
                self._flag("once", each.answered,
                           f"{session}: {each.request!r:.100} got {each.reply!r:.100}")
                return

    def _note_waits(self, session, exchanges):
        gave_up = session.ended or math.inf
        self._note_wait(session, "connect", session.opened, session.connected or gave_up)
        for each in exchanges:
            end = each.answered or gave_up
            nap = bisect.bisect(session.naps, end)
            self._note_wait(session, "get a reply",
                            max([each.asked, *session.naps[max(nap - 1, 0):nap]]), end)
        if session.outcome == "closed" and session.received:
            self._note_wait(session, "close", session.received[-1][0], session.ended)

    def _note_wait(self, who, purpose, start, end):
        for ending in self._endings:
            if ending["from"] - PAUSE_SECONDS < start < ending["served"] and ending["from"] < end:
                start = ending["served"]
        if end - start >= 0.02:
            self._waits.append((who, purpose, start, end))

    def _close_ending(self, ending, sessions):
        """A server may listen before it serves, so this lasts until a newcomer has been served."""
        served = min((each.ended for each in sessions if each.opened > ending["until"]
                      and each.role == "visitor" and each.outcome == "closed"), default=math.inf)
        if served - ending["until"] > RETURN_SECONDS:
            self._flag("restart", ending["until"], "no newcomer was served after the restart")
        return {**ending, "served": min(served, ending["until"] + RETURN_SECONDS)}

    def _may_end(self, session):
        return any(session.opened < each["served"] and each["from"] < (session.ended or 0)
                   for each in self._endings)

    def _check_ended(self, session, exchanges):
        for ending in self._endings:
            if (session.connected or math.inf) < ending["from"] < (session.ended or math.inf):
                self.evidence["ended connections"] += 1
                if any(each.answered and each.asked > ending["until"] for each in exchanges):
                    self._flag("restart", ending["until"], f"the {session} outlived the restart")

    def _close_outages(self, sessions):
        """One is over once a newcomer has got in, and all who waited until then are served."""
        for outage in self._outages:
            resumed = min((each.connected for each in sessions
                           if each.connected and each.opened > outage["back"]), default=math.inf)
            served = [end for _, _, start, end in self._waits if start < resumed]
            outage["end"] = min(outage["end"], max([resumed, *served]))

    def _check_wait(self, session, purpose, start, end):
        outage = self._outage_during(start, end)
        if not outage:
            index = self.fault_at(min(end, start + PAUSE_SECONDS))
            self.pauses[index] = max(self.pauses[index], end - start)
            self.longest_pause = max(self.longest_pause, end - start)
            if end - start > PAUSE_SECONDS:
                if session == BACKGROUND:
                    self.late_load.append((start, end))
                self._flag("pause", start + PAUSE_SECONDS,
                           f"the {session} waited {end - start:.3f} s from {clock(start)} "
                           f"to {purpose}{self._starvation(start, end)}")
            return
        index = self.fault_at(outage["back"])
        self.pauses[index] = max(self.pauses[index], end - outage["back"])
        if end - outage["back"] > RETURN_SECONDS:
            self._flag("return", outage["back"], f"the {session} waited "
                       f"{end - outage['back']:.1f} s after the majority's return to {purpose}")

    def _starvation(self, start, end):
        """It excuses nothing, but tells the reader to suspect an overloaded machine."""
        lost = sum(seconds for until, seconds in self._starved
                   if start < until and until - seconds < end)
        text = f", while the recorder itself could not run for {lost:.1f} s" if lost else ""
        if len(ticks := [each for each in self._processors if start <= each[0] <= end]) > 1:
            _, idle, everything = (last - first for first, last in zip(ticks[0], ticks[-1]))
            text += f"; the recorder's processors were {idle / max(everything, 1):.0%} idle"
        return text

    def _outage_during(self, start, end):
        """The last that overlaps, unless the wait was too long before the first began."""
        found = [each for each in self._outages if each["start"] < end and start < each["end"]]
        return found[-1] if found and found[0]["start"] - start < PAUSE_SECONDS else None

    def _check_outcome(self, session):
        if self._may_end(session):
            return
        when = session.ended or session.opened
        outage = self._outage_during(session.opened, when)
        if session.outcome == "refused":
            if not outage:
                self._flag("pause", when, f"the {session} was refused while a majority lived")
            elif when - outage["back"] > RETURN_SECONDS:
                self._flag("return", when, f"the {session} was refused long after the return")
        elif session.outcome != "closed":
            self._flag("output", when, f"the {session} ended with {session.outcome}")

    def _check_flow(self, session, flow, exchanges):
        for when, text in flow.contradictions:
            self._flag("output", when, f"{session}: {text}")
        for when in flow.resets:
            if not any(session.opened < each["served"] and each["from"] < when
                       for each in self._endings):
                self._flag("output", when, f"the {session} was sent a reset")
        for when, count in flow.shrinks:
            self._flag("window", when, f"{session}: its window's edge went back by {count} bytes")
        for when in flow.stale:
            self._flag("fence", when, f"the {session} got a packet from an earlier primary")
        for when, reach in flow.acknowledged:
            if reach > flow.sent_by(when + 0.001):
                self._flag("once", when, f"{session}: offset {reach} was acknowledged unsent")
        lost = [each for each in exchanges
                if not each.answered and each.end <= flow.acknowledged[-1][1]]
        if lost and not self._may_end(session):
            self._flag("once", lost[0].asked,
                       f"{session}: {len(lost)} acknowledged requests were never answered")
        if session.outcome == "closed" and not flow.contradictions and (
                flow.up.data != joined(session.sent)
                or not flow.down or flow.down.data != joined(session.received)):
            self._flag("records", session.ended, f"the {session} and its packets disagree")
        if flow.unstamped and flow.offered_stamps:
            self._flag("records", flow.start, f"{session}: no timestamps to tell primaries apart")
        self.evidence["connections"] += 1
        self.evidence["connections with timestamps"] += flow.offered_stamps
        self.evidence["resent bytes"] += flow.down.resent if flow.down else 0
        self.evidence["takeovers"] = max(self.evidence["takeovers"], len(flow.epochs.changes))

    def _check_commit_times(self, session, flow):
        for slowed in (fault["slowed"] for fault in self.faults if "slowed" in fault):
            for when, reach in flow.acknowledged:
                if slowed["from"] + slowed["seconds"] < when < slowed["until"] and reach:
                    self.evidence["timed acknowledgments"] += 1
                    if reach > flow.sent_by(when - slowed["seconds"]):
                        self._flag("once", when,
                                   f"{session}: acknowledged before a second disk could have it")

    def _check_stalls(self, session, flow, exchanges):
        """Nothing first sent without a majority is acknowledged or answered until it is back."""
        for outage in self._outages:
            lost, back = outage["lost"], outage["back"]
            if session.opened > back or (session.ended or math.inf) < lost:
                continue
            before = flow.sent_by(lost)
            self.evidence["stalled connections"] += flow.sent_by(back) > before
            for when, reach in flow.acknowledged:
                if when < back and reach > before:
                    self._flag("stall", when, f"{session}: acknowledged without a majority")
            for each in exchanges:
                if lost < each.asked and (each.answered or back) < back:
                    self._flag("stall", each.answered, f"{session}: answered without a majority")
            if lost < session.opened and (session.connected or back) < back:
                self._flag("stall", session.connected, f"{session}: accepted without a majority")

    def _check_refused_by_reset(self, session, flow):
        """Only a machine whose gateway is not running may answer "unreachable" instead."""
        if session.outcome == "refused" and not flow.refusals:
            outage = self._outage_during(session.opened, session.ended)
            if outage and not outage.get("gateway_crashed"):
                self._flag("stall", session.ended, f"the {session} was refused with no reset")

    def _check_refusals(self, sessions):
        for outage in self._outages:
            after, usual, longest = REFUSAL_SECONDS[outage.get("left", "unknown")]
            waits = []
            for session in sessions:
                deadline = session.opened + longest
                if not outage["lost"] + after < session.opened < outage["back"]:
                    continue
                if session.outcome == "refused" and session.ended < deadline:
                    waits.append(session.ended - session.opened)
                elif deadline < outage["back"]:
                    self._flag("stall", deadline, f"the {session} was not refused in {longest} s")
            self.evidence["refusals"] += len(waits)
            if waits and statistics.median(waits) > usual:
                self._flag("stall", outage["back"], f"most refusals took over {usual} s")

    def _check_clock(self, exchanges):
        """Compares each reading with the last that was answered before it was asked for."""
        readings = sorted((each.answered, each.asked, value, each.opened) for each in exchanges
                          if (value := self._dialect.clock_reading(each)))
        self.evidence["clock readings"] += len(readings)
        for answered, asked, value, opened in readings:
            for gap in (0, CLOCK_WINDOW_SECONDS):
                if not (earlier := bisect.bisect(readings, (asked - gap,))):
                    continue
                then, _, before, opened_before = readings[earlier - 1]
                if self._may_span_a_restart(opened_before, opened):
                    continue
                down = any(each["start"] < answered and then < each["end"]
                           for each in self._outages)
                least = 0 if down else gap / 2
                if value - before < least and not self.violations["clock"]:
                    self._flag("clock", answered, f"the server's clock moved {value - before:+.3f} "
                               f"s in {asked - then:.3f} s")

    def _may_span_a_restart(self, first_opened, second_opened):
        """Whether two connections may have had different servers. A restart resets the clock."""
        return any(first_opened < each["until"] and each["from"] < second_opened
                   for each in self._endings) and first_opened != second_opened

    def _check_exports(self, appends):
        for export in (each for fault in self.faults for each in fault.get("exports", [])):
            self.evidence["exports"] += bool(appends)
            for text in export_faults(export, appends):
                self._flag("export", export["finished"], text)

    def _check_services(self):
        for fault in self.faults:
            for field in CHECKS.keys() & fault.keys():
                promise, check = CHECKS[field]
                self._untried.discard(promise)
                for text in check(fault):
                    self._flag(promise, fault["start"], text)
            if "stream" in fault:
                self.evidence["streamed bytes"] += fault["stream"]["sent"]["size"]
            self.evidence["file readings"] += sum(
                "versions" in each for each in fault.get("readings", {}).get("readings", []))
            self.evidence["logged deaths"] += bool(fault.get("death", {}).get("status"))
            self.evidence["fragmented packets"] += fault.get("fragmented", 0)
            if "outbound" in fault:
                self.evidence["outbound connections"] += len(fault["outbound"]["connections"])
                self.evidence["takeovers of those"] += fault["outbound"]["takeovers"]

    def _check_background(self, result):
        """The generator checks its own replies, and gives the longest pause that each row ended."""
        self.evidence["background connections"] = result["verified"]
        if not result["intact"]:
            promise = "once" if result["wrong_replies"] else "output"
            self._flag(promise, result["timeline"][-1]["time"],
                       f"the background load lost connections: {result['errors']}")
        for row in result["timeline"]:
            self._note_wait(BACKGROUND, "get a reply",
                            row["time"] - row["pause_ms"] / 1000, row["time"])

    def _check_completeness(self, recording):
        if recording.dropped != 0:
            self._flag("records", 0, "the recorder did not finish" if recording.dropped is None
                       else f"the capture dropped {recording.dropped} packets")
        if not self.evidence["replies"]:
            self._flag("records", 0, "no client got a reply")
        for fault in self.faults:
            if "error" in fault:
                self._flag("return" if "back" in fault else "records", fault["start"],
                           fault["error"])
        self.evidence["packets"] = len(recording.packets)

    def report(self):
        lines = [self._fault_table()] if self.faults else []
        lines.append("Judged: " + ", ".join(f"{count:,} {name}"
                                            for name, count in sorted(self.evidence.items())
                                            if count))
        lines.append(f"Longest pause with a majority: {self.longest_pause * 1000:.0f} ms")
        for promise, title in PROMISES.items():
            found = self.violations[promise]
            tried = promise not in self._untried
            untried = not {"stall": self._outages, "return": self._outages,
                           "fence": self.evidence["connections with timestamps"],
                           "window": self.evidence["connections with timestamps"],
                           "clock": self.evidence["clock readings"],
                           "restart": self.evidence["ended connections"],
                           "export": self.evidence["exports"]}.get(promise, tried)
            lines.append(f"{'BROKEN' if found else 'untried' if untried else 'held':8}{title}")
            lines += self._instances(found)
        return "\n".join(lines)

    def breaches(self):
        """The report's lines on the broken promises."""
        return [line for promise, title in PROMISES.items() if (found := self.violations[promise])
                for line in (f"BROKEN  {title}", *self._instances(found))]

    def _instances(self, found):
        for index, group in itertools.groupby(sorted(found), lambda each: self.fault_at(each[0])):
            (when, text), *others = group
            yield f"          {clock(when)} {text} (and {len(others)} more)"
            if index >= 0:
                yield f"            {self._describe(index)}"

    def _describe(self, index):
        fault = self.faults[index]
        return (f"fault {index + 1}, {fault['kind']}, load average {fault.get('load', '?')}: "
                + "; ".join(f"{clock(when)} {step}" for when, step in fault.get("steps", [])))

    def _fault_table(self):
        kinds = defaultdict(list)
        for index, fault in enumerate(self.faults):
            kinds[fault["kind"] + "*" * ("back" in fault)].append(self.pauses[index] * 1000)
        rows = [f"{kind:32}{len(pauses):6}{sorted(pauses)[len(pauses) // 2]:12.0f}"
                f"{max(pauses):12.0f}" for kind, pauses in sorted(kinds.items())]
        return "\n".join([f"{'Fault':32} Count  Median, ms   Worst, ms", *rows,
                          "* No majority: the pause counts from its return."])
