# `trust` lost entries that two damaged logs still held between them

Status: fixed

**Found by** a review of the code.

**How it showed.** Two replicas hold a write, and lose power. Each log is then damaged in a different entry before it. Each replica keeps what precedes its own damage, and `trust` went on from
the longer of those. The write was intact on both disks.

**Cause.** Entries beyond the damage prove themselves only by their chain of checksums, and no replica ever saw another's end.

**Fix.** Before it shows its plan, `trust` gives the end of the latest log to each replica, which looks for entries that continue it in the logs that it has set aside. Those are appended, until
none has more. To the log that is the same as a message from an old leader that arrives late, so it needs no consent, and the group may then resume by itself.

Under load one write holds many entries, and the two disks group them differently, so two damaged writes would often overlap. The search therefore also takes the sound entries of a damaged write, if its
header and records are sound.

| Weighed, and not built | Why not |
|---|---|
| Replicas merge by themselves, as in protocol-aware recovery | It needs messages outside any leader's epoch, in the part that is hardest to check, for a case in which an operator is needed anyway |
| A catalog with holes, which a leader fills | The same, and every reader of the log would have to know of holes |

**Left.** The logs of replicas that run 0.6.0, or that are not running, are not used. `export --state` reads one folder only.

**Tests.** `Continuation.*` in `tests/log`, and `test_trust_merges_logs_that_are_damaged_in_different_entries` in `tests/cluster/test_last_words.py`.

**Cost.** `trust` reads each damaged log at least once more.
