# The kill after deadly cuts took the process that had mapped most

Status: fixed

**Found by** a review, as a lead. A test then showed it at its first run.

**How it showed.** One process held 200 MiB, and each cut took the runtimes down. Another had reserved 2 GiB and touched none
of it. The group killed that one. Since that was no cure, it killed the whole server 0.6 s later, and every connection ended.

**Cause.** The `Kill` named no process. Each runtime chose, so it could go only by what is the same on all replicas: the mapped size.

**Fix.** The primary names the process, from the measurement that its other kills for memory use. Its copy has just been
restored, so it waits for a measurement from the deadly cut's entry or later. A flag in the `Kill` records that this step was tried.

Logging each process's use all the time would let the runtimes choose, but costs every log something for a rare event.

**Test.** `test_a_process_whose_checkpoints_are_deadly_is_killed` in `tests/cluster/test_deaths.py`, whose bystander now reserves
2 GiB, and `NextKillForCheckpoints.*`.

**Cost.** The kill may come up to a second later. Shared memory was [overlooked](kill-after-deadly-cuts-overlooks-shared-memory.md).
