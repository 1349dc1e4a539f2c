"""When a fleet's group goes on without a gateway, and what that costs."""

import time

from evaluator import EVALUATOR, evaluate
from fleets import placement, start_fleet, survey
from harness.lab import wait_for
from test_known_issues import missed_by, still_open


def retired(lab):
    return [each.get("retired_gateways") for each in survey(lab)["groups"][0]["replicas"]]


def test_a_gateway_that_only_the_backups_reach_is_not_retired(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, machines=3, gateways=2)
    lab.route("g1")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 1)") == "1"
        leading = placement(lab)[survey(lab)["groups"][0]["primary"]]
        lab.cut(source="g2", to=leading)
        lab.cut(source=leading, to="g2")
        time.sleep(7)  # Over twice `replace_after`.
        assert not any(retired(lab))
        lab.crash("g1")
        lab.route("g2")
        assert evaluate(client, "kept + 1") == "2"


@still_open("retired-gateway-waits-for-a-lost-zone")
def test_a_retired_gateway_stands_in_for_a_lost_zone(start_lab):
    lab = start_fleet(start_lab, EVALUATOR, machines=3, gateways=2)
    lab.route("g1")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, "(kept := 1)") == "1"
        lab.crash("g2")
        wait_for(lambda: retired(lab) == [["g2"]] * 3, "g2 to be retired")
        lab.crash("m1", "g1")
        lab.start("g2")
        lab.route("g2")
        wait_for(lambda: "nobody is served: " in survey(lab)["groups"][0]["why"]
                 and "are new" in survey(lab)["groups"][0]["why"], "the reason")
        client.settimeout(3)
        with missed_by(TimeoutError):
            assert evaluate(client, "kept") == "1"
