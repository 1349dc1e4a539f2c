"""Judges what services.py wrote into a fault's record. Each check yields what is wrong."""

import bisect
import signal

PAUSE_SECONDS = 1.5


def stream_faults(fault):
    stream = fault["stream"]
    if stream["status"]:
        yield f"the command ended with status {stream['status']}"
    if stream["echoed"] != stream["sent"]:
        yield f"the command was sent {stream['sent']} and echoed {stream['echoed']}"
    if stream["stored"] != stream["shown"]:
        yield f"the command showed {stream['shown']} and stored {stream['stored']}"


def reading_faults(fault):
    """Version N was complete at written[N - 1]. Only a view may fail, and only with EIO."""
    what, age, written = (fault["readings"][key] for key in ("of", "age", "written"))
    known = [[str(version)] for version in range(1, len(written) + 2)]
    for reading in fault["readings"]["readings"]:
        if "error" in reading:
            if reading["error"] != "EIO":
                yield f"the {what} failed with {reading['error']}"
        elif reading["versions"] not in known or not reading.get("whole", True):
            yield f"the {what} showed what the file never held: {reading}"
        elif (version := int(reading["versions"][0])) < bisect.bisect(written,
                                                                      reading["asked"] - age):
            yield f"the {what} was {reading['asked'] - written[version]:.1f} s out of date"


def ledger_faults(fault):
    expected = []
    for each in fault["ledger"]["appends"]:
        if not each["answer"].isdigit():
            if each["answer"] != "ENOSPC" or "filling" not in fault:
                yield f"an append got {each['answer']!r}"
        elif expected and expected[-1][0] == each["value"]:
            expected[-1][1] += int(each["answer"])
        else:
            expected.append([each["value"], int(each["answer"])])
    if fault["ledger"]["held"] != expected:
        yield "a file does not hold exactly the appends that were answered"


def death_faults(fault):
    if (fault["death"]["answer"], fault["death"]["status"]) not in (("", 128 + signal.SIGKILL),
                                                                    ("None", 0)):
        yield f"the deadly request was neither served nor killed: {fault['death']}"


def filling_faults(fault):
    filling, appends = fault["filling"], fault["ledger"]["appends"]
    status = filling["status"]
    if not any(each["answer"] == "ENOSPC" for each in appends) or status["used"] > filling["limit"]:
        yield f"the limit of {filling['limit']} did not hold: {status}"
    if status["used"] < filling["limit"] * 3 / 4:
        yield f"writes were refused early: {status}"
    if not status["full"]:
        yield "status did not say that the volume was full"
    if appends[-1]["asked"] < filling["grown"] or not appends[-1]["answer"].isdigit():
        yield "the larger limit did not take effect"


def knock_faults(fault):
    if opened := sum(accepted for _, accepted in fault["knocks"]):
        yield f"a port that is not published accepted {opened} connections"


def fragment_faults(fault):
    if not fault["fragmented"]:
        yield "the router fragmented nothing"


def outbound_faults(fault):
    seen = fault["outbound"]
    if any(sent != echoed for sent, echoed in seen["connections"]):
        yield "a connection got back other bytes than it sent"
    if sorted(sent for sent, _ in seen["connections"]) != sorted(seen["received"]):
        yield "the peer did not receive each connection's bytes exactly once"
    if seen["stale"]:
        yield f"an old primary sent {seen['stale']} packets"
    if seen["resets"]:
        yield f"the peer got {seen['resets']} resets"
    yield from seen["contradictions"]
    if not seen["datagrams"] or not set(seen["datagrams"]) <= set(range(seen["datagrams_sent"])):
        yield "the peer got no datagram, or one that was never sent"
    if seen["pause"] > PAUSE_SECONDS and "lost" not in fault:
        yield f"the peer waited {seen['pause']:.2f} s"


def divergence_faults(fault):
    yield from fault["divergences"]


# By the record's field: the promise, and its check.
CHECKS = {"stream": ("exec", stream_faults), "readings": ("fresh", reading_faults),
          "ledger": ("files", ledger_faults), "death": ("death", death_faults),
          "filling": ("full", filling_faults), "knocks": ("ports", knock_faults),
          "outbound": ("outbound", outbound_faults),
          "fragmented": ("records", fragment_faults), "divergences": ("alike", divergence_faults)}
