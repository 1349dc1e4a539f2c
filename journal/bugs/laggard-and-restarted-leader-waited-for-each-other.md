# A laggard and a leader that had restarted waited for each other

Status: fixed

**Found by** an independent model tester's audit of bulk uploads: `drop_entries_that_ran`, with seed 5126.

**How it showed.** `c` was cut off for a second, and `b` trimmed its log past `c`'s end. `a` went away, and `b` restarted. `b` and
`c` both counted, and `b` was elected. Nothing was committed for as long as the audit waited, over a minute, which broke promise 6. `c` said that it was waiting for a checkpoint.

**Cause.** A leader that does not know the third replica to have state lets a laggard keep its own until it has copied a newer checkpoint.
So the epoch's first commit waited for the copy. But [no replica offered its checkpoint](../simulator.md) before that commit, in case
it was from a dropped history. The log's unit rig copies without asking for an offer, and the simulator never restarted a replica beside so distant a laggard.

**Fix.** A leader offers its checkpoint at once. Its log is the one by which the others are checked.

| Option | Verdict |
|---|---|
| Have the laggard drop its log, and count at once | The leader's checkpoint would then be the only state within reach |
| Have every replica offer its checkpoint at once | A follower's may be from a dropped history, which once left no replica with state |

**Test.** The simulator ends one seed in twelve that way. Of the first 300 seeds 11 failed, among them 7, 27 and 52.

**Cost.** None. Clients still wait for that copy.
