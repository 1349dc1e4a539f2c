# A log that had started again passed for whole, and a command's write was lost

Status: fixed

**Found by** a review of [the earlier fix](two-bad-logs-went-on-once-they-had-seen-the-third.md), as a lead. An independent
model tester then showed it in the log's unit rig.

**How it showed.** All three disks held a command's write, which no gateway knew of. `c` checkpointed later entries, and `a`
and `b` went on without those in a new era. When `c` returned, not even its base was in their history, so it started its log
again at `a`'s first entry, which was before the write. Then `a` went away and `b`'s disk was emptied. `b` and `c` served without the
write, and `a` dropped it when it returned.

**Cause.** Only an empty or damaged disk made a log less than whole. But this is a third way to lose entries that
the replica acknowledged, and that are still in the group's history. Every other reset goes forward.

**Fix.** A follower that goes back before its own base takes that base as a borrowed floor, and stores that before the reset.
Whatever it shares with the leader lies before that base, so a log that has passed it has all that again.

| Option | Verdict |
|---|---|
| Keep the old log until a checkpoint has arrived | The leader's checkpoint may be before the write too |
| Mark the log `incomplete` | It would stop counting, and need witnesses again |
| Borrow the leader's last entry as the floor | It is later than need be, and may be on no other disk |

**Test.** `NodeDroppedCheckpoint.*` in `tests/log/node_test.cc`. Two of the three lost the write with every seed. The model has no
checkpoints, and so cannot show it.

**Cost.** Until it has caught up that far, the follower cannot vouch for an empty disk.
