# A neighbour that filled two machines' memory got the server killed
Status: fixed

**Found by** a review of [the same fault with tasks](crowded-backups-got-the-server-killed.md), as a lead. Tests then showed it in three places.

**How it showed.** A server of 100 MiB, on machines of 400 MiB, did not grow. Another program took the rest of two machines, and the server's largest process was killed.

**Cause.** Nothing asked who had grown. The primary killed a server that held seven eighths of what was left for it, however little that was. Each runtime killed its own copy when its machine
was nearly full. And the kernel's kills, which the runtime invites by its `oom_score_adj`, counted as the server's doing if they came inside an entry.

**Fix.** The server has a grant: its logged limit or, when that falls, what it already held. It follows from the log, so it is the same in every replay. Neither the primary nor the runtime kills
a server that is less than a quarter beyond it. After a kill from outside, the replica waits until the runtime has given its memory back, and looks at what is free. If that would not hold the grant, the death is no evidence.

Blaming whoever holds more was considered. But where many groups share a machine the others always hold more, and a deadly request would keep its group down.

**Tests.** `test_a_server_that_does_not_grow_outlasts_a_neighbour` and `test_runtimes_that_a_neighbour_gets_killed_are_no_evidence` in `tests/cluster/test_deaths_memory.py`.

**Cost.** Availability: if all three machines stay crowded, the group stalls where it used to lose a process. A neighbour that frees its memory within the moment that the runtime takes to end,
twice on two machines in one entry, is still missed.
