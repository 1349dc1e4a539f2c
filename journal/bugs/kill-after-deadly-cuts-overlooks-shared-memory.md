# The kill after deadly cuts overlooked shared memory

Status: fixed

**Found by** an independent model tester, from the cost that [the last fix](kill-after-deadly-cuts-took-the-wrong-process.md) names.

**How it showed.** One process held 90 MiB of its own and 180 MiB of shared memory, and its cuts took the runtimes down. Another held 150 MiB. The group killed that
one, and then, since that was no cure, the whole server. Linux's OOM killer would take the first.

**Cause.** The meter charged shared memory to its users only while the server was over its limit, because that reads every process's `smaps`.

**Fix.** A replica whose last three cuts were deadly tells each runtime that it starts to charge it always, until a checkpoint is committed. The primary kills only when it is
such a witness itself, and only by a measurement from after its replay, so no earlier one can be used.

| Option that lost, on paper | Why |
|---|---|
| `RssShmem`, which is read anyway | A restore forgets it, and every deadly cut is followed by one |
| Charging always | It would walk each of PostgreSQL's processes at every measurement, and so make those rarer |
| One full measurement when the primary is about to kill | It needs a request, an answer and a wait, and spares only walks that are already rare |

**Test.** `test_shared_memory_counts_when_deadly_cuts_cost_a_process` in `tests/cluster/test_deadly_cuts.py`. The simulator's runtime names no process for this kill
unless it was told to.

**Cost.** While cuts are deadly, a server with shared memory is measured less often. The meter still rests ten times as long as it works.
