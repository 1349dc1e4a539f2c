# One machine's second bad byte passed for a server that is not deterministic
Status: fixed

**Found by** a model tester, who set out to break [the handling of disputes](rebuild-copied-wrong-memory.md).

**How it showed.** One machine's memory went wrong twice, with the third replica away. The wrong bytes were served.

**Cause.** The leader concluded that no two copies agree if each replica had a finding later than its last agreement. The first fault left such a finding about all three.

**Fix.** No history is consulted any more. A leader's copy stands only if two other lives of the server, which began alike, have each given another digest for the very same entry. [Doubts](../doubts.md) has the argument.

**Tests.** `test_two_replicas_cure_memory_that_goes_wrong_twice` in `tests/cluster/test_wrong_memory.py`; `DoubtTest` in `tests/replica`; the variant `ANY_THREE_DIFFER` of `models/doubt.pml`; and the simulator's theme `memory`.

**Cost.** With the third replica away, each random reply of a server that is not deterministic waits for one replay on the backup.
