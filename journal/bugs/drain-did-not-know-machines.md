# A drained machine was given replicas, and could not get its own back

Status: fixed

**Found by** a model tester.

**How it showed.** A replica moved onto a drained machine, so that two drains cleared two replicas of one group. And a drained machine that returned with a new disk stayed empty, whatever the operator tried.

**Cause.** Only replicas bore the mark, and their peers remembered it. `move` never asked a machine for a seat that was there already.

**Fix.** `drain` marks the machine too, which then makes no offer. The primary's machine asks a drained seat's own machine to take it again, and so does `move`.

**Test.** `test_a_drained_machine_takes_no_replicas_but_its_own_on_a_new_disk` in `tests/cluster/test_healing.py`.

**Cost.** None.
