# `restart --force` during a replayed computation lost confirmed writes
Status: fixed

**Found by** an independent model tester.

**How it showed.** One request computed for 25 s, and 20 synced writes followed. After a power loss the replay came to the computation, and `status`
advised `restart --force`. All three copies then diverged, and a second one brought the group up with none of the records.

**Cause.** A silent server was abandoned at the local copy's count of calls, with no check that this lies after the last output.

**Fix.** A copy that has yet to reach the last output is replaying, not spinning: another life got through. `status` says to wait, and the leader refuses
the kill. The command's stop goes to the end of the log, so the server gets its signal once the replay is done. The check uses the coroner's own notion of the
last output, so both kinds of kill obey one rule.

**Test.** `test_a_replayed_computation_is_not_taken_for_a_spin` in `tests/cluster/test_deaths_blameless.py`.

**Cost.** A server that is not deterministic, and spins in a replay where it once did not, can no longer be forced. Its way out is an export of the checkpoint.
