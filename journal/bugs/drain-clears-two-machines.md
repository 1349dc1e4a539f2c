# `drain` cleared two machines of one group

Status: fixed

**Found by.** An independent model tester.

**How it showed.** `drain b` and then `drain c` both said that the replica could be stopped. Stopping both
stalled the group.

**Cause.** The check looked at whether the others were ready, and not at whether they were drained.

**Fix.** It fails if another is drained. It looks after setting its own mark, so two at once cannot both pass.

**Failed try.** The first fix also took its own mark back. That differed from the refusal for a peer that is
not ready, and removed the only way to hold the primary on one machine, which two tests use.

**Test.** `tests/cluster/test_operations_overlap.py::test_drain_clears_only_one_machine_of_a_group`.

**Cost.** None.
