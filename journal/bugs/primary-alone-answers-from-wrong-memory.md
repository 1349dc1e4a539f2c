# A primary with no backup in step answers from wrong memory
Status: fixed while both backups keep up, and open otherwise

**Found by** reading, and by the model of [doubts](../doubts.md), in which it is the one way for a wrong answer to leave.

**How it shows.** Both backups' servers are stopped or behind. A byte changes in the primary's memory, and the server uses it before any sweep has seen it. The client gets the wrong bytes. The backups then fail to match the logged digest, and are rebuilt from the primary.

**Cause.** Output that has waited too long for a backup's digest leaves under the primary's own logged one. Nothing has told the primary that anything is wrong.

**The attempt.** The rule for a primary in doubt, that output needs two equal digests, would close this if it held always. We tried that, in three lines, and 6a4ee5f5 keeps it.
17 of 300 ordinary seeds of the simulator then failed, where none does without it. Six missed promise 4, after a crash beside a laggard. Eleven never recovered, probably since a backup that needs a fresh checkpoint cannot confirm the digest that this checkpoint waits for.
More rules might cure those, but not the six: to compare, a reply must wait for a second machine, however far behind that is.

**Why no rule can close it.** Promise 4 has connections resume within 1.5 s while two replicas live. One of the two may be minutes from having a running server, as in a rebuild. Only one machine has then computed the reply,
and a machine cannot check its own memory against anything. So either that reply rests on one machine, or the promise goes.

**That argument went too far.** It holds for two replicas, yet the wait was 10 ms for three as well. A model tester changed one byte in a healthy group, and read it in a request that first computed for a second.
The wrong byte came back in 3 tries of 14: the primary ended first, and backups that were still in the same entry seemed a second behind.

| Rule | Verdict |
|---|---|
| Wait 300 ms whenever two backups run, however far behind one of them is (ca5654de) | Written, and not run. A joiner that replays counts as running, so each hiccup of the backup that serves its copy would reach clients |
| Wait for as long as both backups are heard | Not built. Two servers that spin or are frozen would stall the group for good |
| **While both are within half a second, wait that long for the quicker, and as long again as the entry took here** | Chosen. Half a second is what "ready" means, so in a protected group no reply rests on one machine |

The price is that a stall of both backups' servers at once, which cost clients 10 ms, now costs them up to 500. With one backup the wait stays at 10 ms, since that one also cuts the checkpoints and serves the copies.
A backup's digest may also just miss a write of its log, which the primary's own would have caught. On a slow disk that costs one more write: in the first 200 ms of a flood, 10 of 80 simulated groups then held a small request for 160 to 200 ms, where none had passed 120.
We first blamed checkpoints for that, and a shorter wait beside one changed nothing.

A wrong answer now takes two faults at once.

**What it tells.** `status` used to blame the server. Each backup now says what it computed where it failed to match the log. If both say the same, and neither was a copy, `status` names the primary's machine and says that clients may have had wrong bytes.
`test_status_names_a_primary_that_answered_alone_against_both_backups` in `tests/cluster/test_wrong_memory.py` checks that.

**What is left.** This, and a sweep that misses a byte which the server moves from a page not yet hashed to one already hashed. A single machine has the same fault, and ECC memory is the cure for both. The manual now asks for it.

**Tests.** `PatienceTest.*`, and `test_a_reply_waits_for_backups_that_are_a_little_slower`. What is left has `test_a_primary_whose_backups_lag_answers_nobody_from_wrong_memory` in `tests/cluster/test_known_issues.py`, an expected failure.
