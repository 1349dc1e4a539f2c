# A primary with no backup in step answers from wrong memory
Status: open

**Found by** reading, and by the model of [doubts](../doubts.md), in which it is the one way for a wrong answer to leave.

**How it shows.** Both backups' servers are stopped or behind. A byte changes in the primary's memory, and the server uses it before any sweep has seen it. The client gets the wrong bytes. The backups then fail to match the logged digest, and are rebuilt from the primary.

**Cause.** Output that has waited 10 ms for a backup's digest leaves under the primary's own logged one. Nothing has told the primary that anything is wrong.

**The attempt.** The rule for a primary in doubt, that output needs two equal digests, would close this if it held always. We tried that, in three lines, and the commit "Try to let no primary answer on its own word" keeps it.
17 of 300 ordinary seeds of the simulator then failed, where none does without it. Six missed promise 4, after a crash beside a laggard. Eleven never recovered, probably since a backup that needs a fresh checkpoint cannot confirm the digest that this checkpoint waits for.
More rules might cure those, but not the six: to compare, a reply must wait for a second machine, however far behind that is.

**What is left.** This, and a sweep that misses a byte which the server moves from a page not yet hashed to one already hashed. A single machine has the same fault, and ECC memory is the cure for both. The manual now asks for it.

**Test.** `test_a_primary_whose_backups_lag_answers_nobody_from_wrong_memory` in `tests/cluster/test_known_issues.py`, an expected failure.
