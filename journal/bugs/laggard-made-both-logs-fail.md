# A bad log sector that only a laggard needed ended a sound server
Status: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Two running replicas each had a bad sector in their logs, in different entries. The third returned from a short stop. Each primary in turn read its log for it, left the group, and cut its log there. Acknowledged writes were gone.

**Cause.** Any read that failed was a failure of the log, whoever it was for.

**Fix.** A read of committed entries for a peer may fail. The replica then writes a checkpoint, as after a find of the scrub, and the leader has the peer go on from beyond the damage.
The checkpoint alone would not do: it needs a commit, which may need that peer.

**Tests.** `DamageFoundByAReadThatMayFailIsOnlyReported` in `tests/log`, and `return_to_damaged_logs` in the simulator's theme `rebuild`.

**Cost.** The laggard copies a checkpoint.
