# What happens when two uses of `trust` meet?

**Problem.** `trust` lets a group go on from one disk. If it is used again on another disk, which knows nothing of the first use, the group has two
histories, and each may hold confirmed writes. 0.6.0 let the one with the later time of day overwrite the other. That loses the wrong one if the operators'
clocks [disagree](bugs/two-uses-of-trust-began-one-age.md). Even with true clocks it deletes, unasked, writes that the second operator was never shown.

## Options

| Option | Verdict |
|---|---|
| Order the two by the operators' clocks | It was 0.6.0's. Deleted |
| `trust` draws a new id for the *group* | Not built. A checkpoint with another group's id is ignored, so the survivor's own would have to be rewritten, by a runtime that may be old |
| One id for the history, and every other id is foreign | Not built, though it is the simplest. A replica that `trust` left out would stay out until emptied, and so would a disk that was put back to before `trust`. The manual promises that an old copy catches up by itself, and that is safe: the operator gave up just that history |
| **An id for each history, and a list of its ancestors** | Chosen. A node follows any descendant of its own history, and refuses the rest |
| The id in the epoch alone | Not enough: 64 bits hold 18 million ages, so two uses would collide far too often |

The list is the *lineage* (`base/lineage.h`). It is empty for a group that never needed `trust`, and then costs one byte in each beat and each note.

## Where the id is missing

The log's format may not change, so the lineage is at the end of the note. A replica that goes back to 0.6.0 drops it there, damage can, and nodes of 0.6.0 never send one.
The epoch survives all of that. So a history is named by its age *and* its id, and a node that has only the age matches any id of that age, and learns the rest from the next
node that it meets. Groups that used `trust` under 0.5.0 or 0.6.0 simply stay in that state.

That made counted ages dangerous: two uses would both begin the next one, and pass for the same wherever an id was missing. The step is therefore one of a thousand, by the id.
It is at least three, because replicas of 0.5.0 count for themselves, one on top of the other, and a new replica would take a higher age without a lineage for foreign.

That was not enough for the *command* of 0.5.0, which names no epoch at all. A test that used it on a mixed group stalled, with each replica in an age of its own. So while a history has neither
an id nor an entry, it follows a replica that names no lineage into a higher age. I did not extend that to every history without an id, since it would bring back the order by clocks.

## What had to be refused

Refusing the log's messages was the small part. A foreign replica's condition carries claims and a set of gateways, both ordered by epoch, and a higher one would have stuck for good.
An empty replica used to take those from any peer before it joined a group, so it now keeps them aside until it knows whose they are. It also has to choose the right history to
join, by the rule that it has for groups. A gateway leaves its history only for two replicas that count, again as for groups.

I first had a gateway take a new lineage and go on. But a replica of 0.6.0 in the same new age is foreign until a peer names that age's ancestors, and then becomes a member with
an epoch that the gateway has not fenced. So each change of the lineage weighs all three grants again.

## What is left

- A replica that still runs 0.6.0 refuses nothing. If its age is the lower, its history is overwritten, as it would have been before.
- A disk from before the second of two uses that were both made under 0.6.0 is refused, though it would be safe, since nobody recorded the ancestors. Emptying it is the cure.
- An ancestor is followed even if it has served since. That takes a second emptied replica, and gateways that all kept running and never heard of the new history.

**Tests.** `Lineage.*` in `tests/base`, `TwoUsesOfTrust.*` in `tests/log`, `GatewayCore.LeavesItsHistoryOnlyForTwoReplicasThatCount`, and
`test_of_two_on_separate_disks_neither_overwrites_the_other` in `tests/cluster/test_trust.py`. `test_trust_works_before_amid_and_after_a_roll` uses the real 0.5.0 and 0.6.0.
