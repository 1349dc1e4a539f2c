# Two backups that died in every restore stalled the server's next start
Status: fixed

**Found** in the project's own earlier notes, and shown by an independent model tester.

**How it showed.** After 40 s of such deaths the server exited, and took 22 s to serve again.

**Cause.** An exit waits for a second witness unless both peers wish for a checkpoint. A stuck peer withholds that wish during its back-off, of up to 30 s.
By reading, a peer that was unfit or had a full disk never wished, so the wait had no end.

**Fix.** A peer that is stuck, or has failed twice without getting further, is not waited for. The primary confirms the exit by a replay, unless restores are deadly
and it has not itself restored its present checkpoint. That exception was wider at first, and a simulator seed reset a client for one machine's crash. What is left of it
the simulator accepts: a replay would stake the only running copy on a restore that has just failed elsewhere.

**Test.** `test_a_server_that_exits_does_not_wait_for_backups_that_cannot_run` in `tests/cluster/test_deaths_blameless.py`. The tester's script now measures 0.5 s.

**Cost.** One more field in peers' messages.
