# A replica that `trust` had left out ousted the new members

Status: fixed

**Found by** a model tester.

**How it showed.** A group was revived from a disk that was older than two moves. When a machine that had been left out booted, both healthy backups were ousted, and one seat went to a dead machine.

**Cause.** Accounts of a seat were compared by their counts alone, though `trust` can go on from lower counts.

**Fix.** An account now belongs to a history. Replicas, gateways and commands ignore one from an earlier history, and drop their own for one from a later. Replicas and gateways ignore a foreign history's too, which ends the
weakness that [the design](../seats.md) had admitted for two uses of `trust`.

**Tests.** `SeatsFromBeforeTrustOrOfAnotherHistoryAreVoid` in `tests/replica/seating_test.cc`, and `MovesFromBeforeTrustAreVoid` in `tests/gateway/core_test.cc`.

**Cost.** An introduction carries a lineage, from version 8 of the links. A node of 0.7.0 is believed as before.
