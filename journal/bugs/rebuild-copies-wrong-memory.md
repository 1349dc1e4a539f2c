# With no agreed checkpoint left, a rebuild may copy wrong memory, and the doubt stays
Status: fixed in part

**Found by** the simulator, once a model tester had shown that its check of a rebuild had become more lenient than in 0.6.0. `simulate rebuild` failed for seeds 63, 74, 102, 138 and 142 of the first 150.

**How it showed.** One machine's memory goes wrong, and another loses its disk before a sweep of all three has named the faulty one. The empty replica copies the faulty machine's checkpoint and becomes ready.
All three are then [in doubt](../doubts.md) for good. The group serves until the server uses the bytes that differ, and then stalls until `restart --force`.

**Cause.** The sound replica still had an agreed checkpoint when the disk was lost, but nothing keeps that checkpoint, or the log that follows it, once the log is full. The simulator's logs hold as few as 100 entries.

| Seeds | What the trace shows |
|---|---|
| 63 | The empty replica copies the faulty backup before anything has differed, as it does to spare the primary. The primary cuts 49 ms before the sweep's verdict, which replaces the last agreed checkpoint |
| 74, 102, 138 | Both survivors cut before the first sweep ends. Each replays its own checkpoint in vain, and the sound primary hands over to the faulty backup in order to do so. The empty replica finds both in doubt, and so copies the primary, which is now the faulty one |
| 142 | The faulty replica is elected after a power loss, with a log that begins at entry 161. The sound one has an agreed checkpoint of entry 1. The empty replica asks for that first, but ends with the primary's. Probably that is because the primary's log cannot continue the older one |

**What it is not.** It is not [a primary that answers alone](primary-alone-answers-from-wrong-memory.md), since nobody had used the bytes. Nor is the sound copy overwritten or outvoted.
We ran each of the five seeds for 90 s more, and had a job read the spoiled bytes after 60 s. In each, the sound replica kept its memory, all three stayed in doubt, no wrong answer left, and the group stalled and said why.

**It is a regression where the faulty machine is a backup.** 0.6.0 suspected the backup, and its simulator allowed no spread in this story. That guess was wrong whenever the primary was the faulty one, which is why it went.
Now only one sound copy is left where 0.6.0 had two. If that one is lost too, or the operator settles for another, only the wrong bytes remain.

**The same cause without a rebuild.** In seeds 122 and 355 of `simulate memory`, the third replica is away and a fault follows soon after a cure. Both survivors have cut again before a sweep has agreed, so each replays its own checkpoint, and the doubt stays. No answer is wrong.

**A first attempt.** We let an empty replica prefer an agreed checkpoint even before any doubt. All five seeds still failed. In seed 63 it seems to ask for a checkpoint that is newer than the agreed one.
The commit "Try to rebuild from an agreed checkpoint before any doubt" keeps that, and the next one keeps the probe. Copying from whoever led when the doubt began might cure three seeds, but it is 0.6.0's guess again, so we did not try it.

**Fix.** [The newest agreed checkpoint and its log stay](../keeping.md) until a newer one is agreed, for as long as the disk has room.

**What is left.** On 52a983dc the copy still spread in 2 of 300 later seeds, 5094 and 5192, and both fail on 3406970f too. In each, the sound primary replaced its agreed checkpoint within 0.7 s of the third replica's crash, before any sweep had differed.
It probably still counted on that replica's checkpoint, since a peer's news stays valid for a while. With a probe that had a job read the spoiled bytes twenty times afterwards, no wrong answer left in either seed: the sound replica kept its memory, and the group stalled and said why.

**Tests.** `simulation_spread_memory` is the expected failure for that. The fix has `simulate rebuild` and `simulate memory`, which the gate now runs for 150 seeds each, and `models/keeping.pml`.
