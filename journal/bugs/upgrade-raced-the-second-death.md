# An upgrade that was slow to look let the old release kill the server, unsaved

Status: fixed

**Found by** the notes of [the first fix](upgrade-let-the-replay-kill-the-server.md). An independent model tester reproduced it.

**How it showed.** The old runtimes ran out of memory in their replay, while the old `status` took 2 s to answer. They died twice, and the old group logged a kill.
`upgrade` said so, but what the server had not saved was gone.

**Cause.** `upgrade` learned of the first death by polling, and the old replica starts its next runtime after 100 ms.

**Fix.** A seccomp filter refers the old replica's call that starts a runtime to `upgrade` (`cli/upgrade/runtime_gate.cc`). After a failure, the call waits until `upgrade` has looked at its peers.
A replica that waits there does not answer, so of two that have failed, at least the later sees the other as out, and stops. One machine alone cannot have a kill logged.

| Rejected without a try | Why |
|---|---|
| Wait on the runtime's pidfd | A shorter race is still one, on a machine that is short of memory |
| A wrapper in place of the old runtime | It needs a copy of the old `understudy` beside it, and the state folder may forbid running programs |
| Stop at any first death | One machine with too little memory would keep the other two from upgrading |
| Go back to a copy of the logs | All three would have to, and a disk that goes back can lose writes |

**Left.** Linux allows a process one such listener. In a container whose manager has taken it, nothing waits, and it is a race as before.

**Test.** `test_an_upgrade_that_is_slow_to_look_still_stops_in_time` in `tests/cluster/test_upgrade_unsaved.py`. In one run before the fix it failed for 0.3.0. On that overloaded machine it passed for 0.4.0.

**Cost.** The old replica stands still for one `status` after each failure of its runtime. Any such failure counts as a death here.
