# An upgrade that was slow to look let the old release kill the server, unsaved

Status: fixed

**Found by** the notes of [the first fix](upgrade-let-the-replay-kill-the-server.md). An independent model tester reproduced it.

**How it showed.** The old runtimes ran out of memory in their replay, while the old `status` took 2 s to answer. They died twice, and the old group logged a kill.
`upgrade` said so, but what the server had not saved was gone.

**Cause.** `upgrade` learned of the first death by polling, and the old replica starts its next runtime after 100 ms.

**Fix.** The old replica reports a failure before it starts the next runtime. Its messages go into a pipe that sends it SIGSTOP at each write, by O_ASYNC and F_SETSIG (`cli/upgrade/runtime_gate.cc`).
After a failure, `upgrade` lets it go on only once it has looked at its peers.
A replica that waits there does not answer, so of two that have failed, at least the later sees the other as out, and stops. One machine alone cannot have a kill logged.

| Rejected without a try | Why |
|---|---|
| Wait on the runtime's pidfd | A shorter race is still one, on a machine that is short of memory |
| A wrapper in place of the old runtime | It needs a copy of the old `understudy` beside it, and the state folder may forbid running programs |
| Stop at any first death | One machine with too little memory would keep the other two from upgrading |
| Go back to a copy of the logs | All three would have to, and a disk that goes back can lose writes |

The first fix referred the call that starts a runtime to `upgrade` by seccomp. Linux allows a process one such listener, so in a container whose manager had taken it, nothing waited.

**Test.** `test_an_upgrade_that_is_slow_to_look_still_stops_in_time` in `tests/cluster/test_upgrade_unsaved.py`. It now runs beside such a listener. In one run before the first fix it failed for 0.3.0. On that overloaded machine it passed for 0.4.0.

**Cost.** The old replica stands still for a millisecond at each message, and for one `status` after each failure of its runtime. Any such failure counts as a death here.
