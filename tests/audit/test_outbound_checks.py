"""Each check of the outbound faults can fail."""

import pytest

from .service_checks import outbound_faults

SOUND = {"connections": [["first", "first"], ["second", "second"]], "received": ["second", "first"],
         "stale": 0, "resets": 0, "contradictions": [], "datagrams": [0, 1, 1], "datagrams_sent": 3,
         "pause": 0.1}


@pytest.mark.parametrize("change, complaint", [
    ({"connections": [["first", "first"], ["second", "other"]]}, "other bytes"),
    ({"received": ["first"]}, "exactly once"),
    ({"received": ["first", "second", "second"]}, "exactly once"),
    ({"stale": 1}, "old primary"),
    ({"resets": 1}, "resets"),
    ({"contradictions": ["a resent byte differs"]}, "differs"),
    ({"datagrams": []}, "no datagram"),
    ({"datagrams": [3]}, "never sent"),
    ({"pause": 1.6}, "waited")])
def test_a_doctored_record_is_caught(change, complaint):
    assert not list(outbound_faults({"outbound": SOUND}))
    [found] = outbound_faults({"outbound": SOUND | change})
    assert complaint in found
