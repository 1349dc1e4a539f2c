# With half the machines off, a crash hung `exec`

Status: fixed

**Found by** a model tester.

**How it showed.** In a fleet of four with one machine off, the primary's machine crashed. `exec` printed nothing more, and the group ended its command.

**Cause.** It searched for the group on its only thread. Without a majority a search takes a second, and by then the next was due.

**Fix.** It searches on another thread, and counts the pause from the search's end.

**Test.** `test_exec_lasts_through_a_crash_that_leaves_half_the_machines` in `tests/cluster/test_machines.py`.

**Cost.** None.
