"""Open bugs of replaced disks and keepalived. test_known_issues.py has the rules."""

import contextlib
import json

from evaluator import EVALUATOR
from harness.lab import LabError, wait_for
from test_known_issues import expect, still_open
from test_operations_recipes import NEXT_HOP, as_root, float_next_hop, holder_of_next_hop, ip


@still_open("replaced-disks-forget-the-history")
def test_the_note_of_a_resumption_outlives_the_disks_that_took_it(start_lab):
    lab = start_lab(EVALUATOR)

    def resumptions():
        return json.loads(lab.understudy("history", "--json").stdout)["resumptions"]

    lab.start(*lab.crash("a", "b", "c", "g1"))
    lab.wait_ready()
    wait_for(resumptions, "the note")
    for name in "abc":
        lab.wipe(name)
        lab.start(name)
        lab.wait_ready()
    expect(resumptions(), "the note is gone")


@as_root
@still_open("late-script-demotes-the-next-hops-holder")
def test_a_late_script_leaves_the_next_hop_with_its_holder(start_lab):
    lab = start_lab(EVALUATOR)
    float_next_hop(lab)

    def demotions():
        return sum(log.read_text().count("(understudy) Entering BACKUP STATE\n")
                   for log in lab.folder.glob("keepalived-*.log"))

    def demotes_the_holder():
        holder = wait_for(lambda: holder_of_next_hop(lab), "a master")
        ip(lab, holder, f"address add {NEXT_HOP}/31 dev lan scope host noprefixroute")
        ip(lab, holder, f"address del {NEXT_HOP}/31 dev lan")
        return demotions() > before

    before = demotions()
    with contextlib.suppress(LabError):
        wait_for(demotes_the_holder, "a demotion", 10)
    expect(demotions() == before, "the holder gave the next hop up")
