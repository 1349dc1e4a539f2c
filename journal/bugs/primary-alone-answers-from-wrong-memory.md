# A primary with no backup in step answers from wrong memory
Status: open

**Found by** reading, and by the model of [doubts](../doubts.md), in which it is the one way for a wrong answer to leave.

**How it shows.** Both backups' servers are stopped or behind. A byte changes in the primary's memory, and the server uses it before any sweep has seen it. The client gets the wrong bytes. The backups then fail to match the logged digest, and are rebuilt from the primary.

**Cause.** Output that has waited 10 ms for a backup's digest leaves under the primary's own logged one. Nothing has told the primary that anything is wrong.

**The attempt.** The rule for a primary in doubt, that output needs two equal digests, would close this if it held always. We tried that, in three lines, and the commit "Try to let no primary answer on its own word" keeps it.
17 of 300 ordinary seeds of the simulator then failed, where none does without it. Six missed promise 4, after a crash beside a laggard. Eleven never recovered, probably since a backup that needs a fresh checkpoint cannot confirm the digest that this checkpoint waits for.
More rules might cure those, but not the six: to compare, a reply must wait for a second machine, however far behind that is.

**Why no rule can close it.** Promise 4 has connections resume within 1.5 s while two replicas live. One of the two may be minutes from having a running server, as in a rebuild. Only one machine has then computed the reply,
and a machine cannot check its own memory against anything. So either that reply rests on one machine, or the promise goes. Waiting longer than 10 ms would narrow the case, but every client would then wait for each of a backup's checkpoints.

**What it tells.** `status` used to blame the server. Each backup now says what it computed where it failed to match the log. If both say the same, and neither was a copy, `status` names the primary's machine and says that clients may have had wrong bytes.
`test_status_names_a_primary_that_answered_alone_against_both_backups` in `tests/cluster/test_wrong_memory.py` checks that.

**What is left.** This, and a sweep that misses a byte which the server moves from a page not yet hashed to one already hashed. A single machine has the same fault, and ECC memory is the cure for both. The manual now asks for it.

**Test.** `test_a_primary_whose_backups_lag_answers_nobody_from_wrong_memory` in `tests/cluster/test_known_issues.py`, an expected failure.
