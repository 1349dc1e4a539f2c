# The kill after deadly cuts overlooks shared memory

Status: open

**Found by** an independent model tester, from the cost that [the last fix](kill-after-deadly-cuts-took-the-wrong-process.md) names.

**How it shows.** One process holds 90 MiB of its own and 180 MiB or more of shared memory, and its cuts take the runtimes down. Another holds 150 MiB. The group kills that
one, and then, since that is no cure, the whole server. Linux's OOM killer would take the first. So would the choice by mapped size that went before, unless the other had reserved more.

**Cause.** The meter charges shared memory to its users only while the server is over its limit, because that reads every process's `smaps`.

**Considered.** `RssShmem` is read anyway, but a restore forgets it, and every deadly cut is followed by one. Charging always would walk each of PostgreSQL's
processes at every measurement, and make those rarer. What is left to try is that the primary asks for one full measurement when it is about to kill.

**Test.** `test_shared_memory_counts_when_deadly_cuts_cost_a_process` in `tests/cluster/test_known_issues.py`, an expected failure.
