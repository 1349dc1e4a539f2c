# `restart --force` killed a saving server before it had had its time

Status: fixed

**Found by** a model tester.

**How it showed.** A server whose handler began with 15 s of computing was killed after 11 s of its 90. One whose save met a power loss was killed as soon as the group was back. Both lost what they held in memory.

**Cause.** A server that spins, and so cannot take its signal, gets only 10 s. The command took any for deaf whose stop had not been reported, and the runtime reports that when the entry ends.
The handler had begun within that entry. And `stop_timeout` ran on the operator's clock.

**Fix.** The replica calls a server stopping from the moment that the stop's entry begins to run. The command counts only the time in which it sees a primary run a server that is stopping or stuck.
A second tester showed that a computation which a power loss cuts off begins again, so the count does too, with each process that leads for the first time.

**Test.** `test_a_save_that_begins_by_computing_gets_its_whole_time` and `test_an_outage_uses_up_none_of_the_time_to_stop` in `tests/cluster/test_stopping.py`.

**Cost.** A server that begins to spin in its handler is killed after `stop_timeout`, and no longer after 10 s.
