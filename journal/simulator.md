# What the simulator and the models found

**Problem.** The promises are about faults that overlap, and a real cluster gives a fault every few
seconds. The cores do no I/O so that one process can run them all from a seed, at about 200 faults a
second. Where a bug needs five rare things in order, even that is too slow, so the three riskiest
rules also have spin models.

## Found by the simulator

| Fault | Cause | Fix |
|---|---|---|
| A primary serves and never logs again | As a backup it had heard that entry 156 was committed. A new era ended the log at 144. Its lag meter waited for 156, and intake slows as lag grows. | What was only heard is forgotten when the epoch changes, and the slowing has a limit. |
| One machine's segmentation fault resets every client | An exit waits for a second witness only if it is among the output held back, and a backup holds nothing back. That backup was then elected. | Every replica remembers where its server exited. |
| A stall with no way out in its message | Two copies differ, and a gateway has restarted. It becomes a witness only by hearing from a serving primary. | The stall is right. The message now names `restart --force`. |
| A deterministic server stalls as if two copies differed | A voter's claim was about an entry that a new era had replaced. | Claims are dated by epoch. |
| **No replica has any state left** | Two diverged replicas rebuilt themselves from a third, whose checkpoint was from a dropped history. | A replica offers its checkpoint only once the leader has checked its log. |
| **The same, another way** (twice in about 110,000 seeds) | A replica with the live log and no checkpoint was elected in a new era. It made its follower drop the log that joined that one's checkpoint, and replaced entries under the absent replica's. | Nobody stands unless a checkpoint within reach joins its log, and a leader without state makes no follower drop its own. |
| **A client gets contradicting bytes** (once in 100,000 seeds) | All three replicas and the gateway restarted, so nobody remembered the last digest released. The winner diverged in its replay, and vouched for itself. | When no claims survive, the inherited log needs a second copy's digest. Two replays that agree by chance can still contradict a client. |
| The same, and a lone crash that resets clients (once each in the next 50,000) | The second copy was excused when no peer was heard, or when a peer was being rebuilt but could have replayed the log. | It was then excused only if every peer that is heard needs a newer checkpoint from this copy. Seed 57769 found that case too, so for a forgotten past it is never excused: the group stalls and says so. |
| A new primary never finishes taking over | That fix exposed it: reports that arrive while the leader's server is starting were dropped, and nothing new ran to prompt more. | Backups report again once the leader's server runs. |
| A returning replica never catches up (a story test on the same simulated world) | Its checkpoint came from a history that the group had dropped. Installing it again replaced the log that the leader had just corrected, for ever. | A checkpoint that the log already knows of never replaces it. |

Five of these come from the one thing that Raft does not have: committed entries that a new era
replaces. The
rarest took the full 100,000 seeds, of which the first 50,000 had shown nothing.

## Found by the models

**A fence with a hole.** A candidate told the gateway of its epoch, and the gateway acknowledged it
and restarted. It then got a new lease on the old epoch from the old primary and the voter, which
had not yet voted. The winner trusted the acknowledgment. Our first repair kept a candidate silent,
and the model accepted it. But the model's third replica never learns the epoch, and a real one
would announce it just as early. Now a gateway acknowledges only an epoch whose winner has told it
so. (`ANY_MESSENGER` in `lease.pml`.)

**Three ways to lose a claim.** When a gateway cannot testify, a new primary checks itself against
the digests that it and its voter reported. A later life of the server overwrote an earlier life's
report; a restarted replica learned what its peers had released but not what they had reported; and
an outvoted primary dropped what it had reported as a backup. Each took under twenty steps. Claims
are now kept until a logged digest covers them.

The simulator had run 8,000 seeds over that code without finding any of the four. It does restart
gateways and make servers diverge, but not within the same millisecond as an election.

**A source that goes back.** Two diverged replicas had asked the third for its checkpoint. It came back
on an old disk before they had it, and both replaced theirs with one from before the start of their logs.
No replica could then run the log, and the group never recovered. A copy now insists on the index that was
asked for. This took seed 1028, after an unrelated change had shifted its timing; 100,000 had passed before.

The counterexamples to the restart rule are in [restart-rule.md](restart-rule.md).

## Strain, and the audit of order

**Problem.** A message's delay ignored its size, an entry took a fixed time, a cut took 100 µs, and ten
of the core's calls did nothing. So the simulator could not see overload. And its central check, that
nothing runs before two disks hold it, was about to become false.

**Strain lasts.** Limits that ended with the faults would have passed more easily, and shown nothing of
whether a group makes progress on a bad path. So a third of the seeds keep theirs to the end.

**The auditor keeps its own account.** It builds a tree of entries from the `Append`s and the disks, and
a tree of digests from the servers, and applies Raft's rule to memories and to disks. It decodes committed
entries itself to judge acknowledgments. Before, it asked the model server what it had been given, which
is now too much, and never covered a SYN. It accepts a digest that two disks *have held*; that later notes
go on covering it is left to the clients' checks and to `digests.pml`.

### Found under strain, and by the audit of order

Seeds are those of the commit before each fix.

| Fault | Cause | Fix |
|---|---|---|
| A replica aborts as it commits a checkpoint, in most seeds | A new assertion read an empty optional. | 2037c72 |
| **All three copies diverge from a deterministic server** (1 in 1,200; older than this work) | A deposed primary had released output that no gateway passed. The leader heard of it after a `Kill` had rewritten that entry, and logged the stale digest with the next `Kill`. | The last release is filtered like any claim (aad5ae6). |
| The leader runs an entry on a follower that does not count (3 in 7,500; seed 4217) | The follower had entered a new era, and its answer overtook the status that said so. Commits had the same gap. No seed showed harm. | Only a status of the present epoch counts (da30609). |
| **An election every 250 ms, and no progress** (1 in 7,500; seed 4550) | A path of 1.3 MB/s with 85 ms of queue. The gateway's re-delivered burst held up each new leader's beats, so it was deposed before the burst was committed. | Suspicion lengthens after four silent leaders in a row (f2e77b7). Counting all short reigns (a88d6d5) let hand-overs slow one failover of 642 to 243 ms. |
| A slow primary keeps its place for 8 s (2 in 16,000; seeds 15907 and 21662) | Its delay hovered under 5 ms for 3 s before the hesitation of up to 5 s began. The median hand-over had gone from 3.8 to 4.2 s in 482 seeds, before entries ran early; I did not find why. | The hesitation runs from 3 ms (f24d6bf). |

### Left to policy

| Seen | Cause |
|---|---|
| Promise 4 missed in 7 of 5,000 seeds (2588, 2975, 3859, 4062, 4111, 4842 and 4987, just before fd85efd) | All had 1 or 3% loss and a backup up to 120 ms away. Each loss can stall the one connection for 200 ms. `docs/promises.md` now names loss. |
| A failover of 3.2 s (seed 1588 of 4417913) | The long, lossy path carried less than the clients sent. The backup fell 100 entries behind, still called itself `ready`, and had to catch up before anything could commit. |
| Two backups die in every restore for good (seed 649 of 2037c72) | The whole server is killed only once for that, and the new one was poisoned 45 ms later, before either had restored it. The primary serves, unprotected. The seed now cures them, and counts it. |

Three failures were the test's. Committed replies outlasted a lost majority by more than 100 ms, behind a
long cut. A forced restart fell into a takeover, and was not repeated. And "no replica can replay" was
set up so that one could.

### What running before the commit changed

Seeds 1501 to 9000, once each. "Before" is fd85efd's simulator on 6907369, which has digests in the log
but runs only committed entries. "After" is 4417913. Times run from the fault to the new epoch's first
packet, as p50 / p90 / p99 in ms.

| | Before | After |
|---|---|---|
| Crash (579 and 534 failovers) | 63.2 / 64.6 / 65.8 | 62.3 / 63.7 / 64.8 |
| Primary frozen or cut off (654, 642) | 62.7 / 64.4 / 67.8 | 61.9 / 63.5 / 69.0 |
| Crash beside a distant backup (531, 513) | 299 / 487 / 624 | 293 / 482 / 608 |
| Crash under strain (236, 221) | 64 / 271 / 511 | 63 / 252 / 449 |
| The same beside a distant backup (269, 236) | 322 / 605 / 991 | 334 / 561 / 791 |
| Deposed primaries that started their server again | 114 of 941 | 107 of 927 |
| Checkpoints copied; runtimes started | 27,935; 96,177 | 27,997; 96,711 |
| Entries lost that had run and were committed, by a lost disk | 664 | 678 |
| Entries lost that had run before their commit | 0 | 485 |

No deposed primary lost an entry that it had run: the auditor forbids that without a restart. The last
row has a fault made for it. The primary and one backup hold entries that a stuck disk does not take and
the third never sees. One of the two restarts and elects with the third, while the other is away.

### Long runs on the new data path

`simulate 1 48000` on 43825e1, in pieces: **7 seeds failed**. An entry that had run before its commit was
lost 2,674 times, and intake paused 897 times. Six seeds stalled for want of a replay, all truly.

| Seed | What happened | State |
|---|---|---|
| 23180 | Every cut kills the primary's runtime, and both backups wait for its checkpoint. A `Kill` needs two witnesses, so the group serves unprotected for good. | Fixed: see [logged deaths](logged-deaths.md). |
| 24523 | One copy's crash reset every client, with one peer down and the other restoring. That peer only wished to skip ahead, which the gate took for being unable to replay. | Fixed: such a wish is marked as a shortcut. The seed then passed, though the longer message may also have steered it; a unit test has the case. |
| 38437 | Deaths in requests at changing points were counted as deadly cuts, while checkpoints were being requested, and the whole server was killed. | Fixed: see [logged deaths](logged-deaths.md). |
| 5645, 39396 | The simulated operator forced a second restart on a copy that had just been settled for. The replay that confirms its exit then diverged again. | The operator now stops once the group serves. The replay is fixed too: see seed 12451 in [logged deaths](logged-deaths.md). |
| 43339 | The forced restart came before the primary itself had diverged, and was not repeated. | It now is. |
| 38429 | A poison struck with a connection's last request, so promise 4 was tested with no backup `ready`. | The seed now waits for recovery. |

Of the changes to the test, only the one for 5645 was confirmed on its seed; the cores had moved under the others.

`simulate 1 100000` on d8ee1f6: **4 seeds failed.** One was the product's fault (12451), and three the test's (13228,
61579 and 78585). [Logged deaths](logged-deaths.md) has them all. On 4d80d5f, with those fixed, **all 100,000 passed,**
and again on 0e13c14, after two of those excuses were tightened. All 22 planted bugs were caught on 2f73964.

Of these eleven failures, none was in the log, in the order of an entry's steps or in output commit's
rule for digests. They were in the handling of deaths and exits, which slow cuts and restores reach for the first time.

Three of the test's excuses are still wider than they should be:

- The rightful stall is accepted even if no replay was tried.
- A replica counts as unable to restore after one death.
- The auditor accepts a digest that two disks have held at some time. So it missed that a backup's report
  still counted after the backup had lost its disk, which a reading of the code found.

## Checking the checkers

**The obvious check misses an early ACK.** If the primary acknowledges a byte and dies before the
commit, the gateway re-delivers it, and the client never knows. So the auditor compares each
acknowledgment on the wire with what is committed. It catches the planted bug in the second seed.

**An echo server hides divergence.** Any copy gives the same reply, and a different reply shows only
if the same bytes happen to be resent. The model server mixes noise into each reply, with a running
check that the client verifies.

**Independent faults are too polite.** With faults drawn one at a time, output without a confirmed
digest survived until seed 8,011, and a vote from an empty disk until seed 890. We added faults in
two acts: diverge and then crash; let one replica lag, lose another's disk and hide the third.
The two then fell at seeds 203 and 22. But a missing check at takeover, caught at seed 70 before,
now took until 4,143, and so rare a catch is partly luck.

**Most early failures were the test's.** It offered more entries than a disk that read two at a time
could replay; it opened a connection while a gateway was still rightly refusing; it read a dead
server's byte count. Each was traced to its cause before the test was changed.

One broken variant did not break: a leader that keeps a restarted follower's acknowledgments. That
needs a write of the leader's own to be in flight, and in the model writes are durable at once. We
removed the variant, and that rule rests on the seeded tests alone.

## What a seed costs

Seeds 201 to 300, twice in turns on four busy cores. All four builds print the same counts and timings.

| Each with those above it | Core-seconds |
|---|--:|
| As it was | 18.4 to 20.4 |
| The server's reply in one loop, a heap of small events, and links that keep their paths | 17.1, 17.9 |
| Optimised across files, by its own profile (`build-fast`) | 14.8, 14.9 |
| `GLIBC_TUNABLES` with huge pages, a larger thread cache and no trimming | 13.3, 14.5 |

We had aimed at half. The profile is flat: the largest function takes 5%, all of libc 12%, and the kernel 7%. The rest is the cores' own turns, spread over hundreds of functions. jemalloc gained no more than the tunables.
The first build by profile was a tenth slower than none. Each seed's process left by `_exit`, so no counts were written, and the compiler took all of it for cold.

## The run for 0.5.0

Seeds 1 to 75,000 and 94,001 to 97,000 ran on 0da9c64. **10 of these 78,000 failed,** so the aim of 100,000 without a failure is missed. None showed a wrong byte or a reset.

| Seeds | What failed | Cause |
|---|---|---|
| 15112, 19765, 57602 | 1.5 s, at 5% loss | [TCP's timeouts](bugs/heavy-loss-misses-the-bound.md) |
| 16516 | 1.5 s, on a path that drops large frames | The wait of 60 ms before a primary leaves a beaten path. The seed passes without it |
| 46480, 64810 | 1.5 s, beside a laggard | In the first, service resumed after 635 ms, and the clients probably sent more than the remaining path carries. The second was not read |
| 11597 | The group stalled, and asked for `understudy trust` | All three restarted, and then the only disk with five entries was wiped. The others seem to have taken those uncommitted entries for their floor |
| 17131, 18744, 37453 | A check of the simulator's own | It forbade `GiveUp` while an image is fetched, though that writes nothing. They pass now |

About 40,000 seeds on earlier builds had found [a needless kill](bugs/accidents-beside-crowded-machines-killed-the-server.md), [two late refusals](bugs/refusal-began-late-at-rest.md) and
[two bad hand-overs](bugs/hand-overs-that-lengthened-a-failover.md). One of theirs is not fixed: beside a backup 120 ms away, that one won the election, and three replies took too long.
`models/check` proved all 30 claims, and found the fault in all 62 broken variants.

## Seeds that ended early, and assertions

A quarter of the seeds (51 of 200) ended before their test of promise 4, 5 or 6, nearly all because a server had been made to diverge, and a silent copy might not yet have been found out.
Such a seed now serves a client for two seconds, which exposes that copy, lets the group recover, and goes on with no stall excused. 7 of 300 still end early, at a forced restart.
Promise 4 is now tested by 47% of the seeds, where it was 38%, and promises 5 and 6 by 17%, where they were 12%. The longer seeds found nothing new.

The log's history, its elections, the output gate and TCP's offsets also gained 25 assertions of the orders that they rely on, such as that the commit never passes what two replicas hold.
An assertion ends the replica, so none is made of what a client or a peer has sent before that has been checked. None fired in the simulator.

## The run for 0.7.0

The aim was 100,000 seeds with no loss or wrong answer. **74,528 ran, so the aim is missed,** for want of cores. None of them lost data or gave a wrong answer.
The release's product code is that of 52a983dc. The commits between 0d406d0a and it changed the window's floor, the turns of a crowd, a source's shortcuts and the wait for a lost block.

| Seeds | Code | How many | Failed |
|---|---|--:|---|
| Plain | 3406970f | 9,500 | 556, 4095 and 6724 |
| Plain | 6848dd4f and ec95fdbc | 500 | None |
| Plain, 1 to 19,000 and 50,001 to 62,500 | 52a983dc | 31,500 | 556, 4590, 6724, 10588, 11759, 11975, 12824, 13762, 14330, 15708, 55507, 56628 and 59025 |
| `seats` | 0d406d0a to ec95fdbc | 5,800 | 2401 |
| `seats` | 52a983dc | 20,250 | 20823, 32806 and 42842 |
| 300 each of `rebuild`, `memory` and `rest`; 200 of `secret`, `witness`, `chance` and `cuts`; 100 of `crowd`; 40 of `flood`; 12 of `slow-disk` | 0d406d0a | 1,852 | `secret 1198` and `flood 1036` |
| `secret` | 8ba84bc4 | 1,000 | 397 |
| The same ten themes with other seeds, but 20 of `flood` and 6 of `slow-disk` | 52a983dc | 1,826 | `rebuild 5094` and `5192`, `cuts 5099` and `flood 5014` |
| `loss` | 52a983dc | 2,300 | 846, 1088, 1107, 5032 and 5168 |

| Seeds | What happened | At fault | State |
|---|---|---|---|
| 4095 | Both backups waited for a lost block that had turned up again | The product | [Fixed](bugs/lost-block-that-turned-up-held-both-backups.md) |
| `seats 42842` | Two replicas deposed each other without end | The product | [Open](bugs/two-replicas-keep-deposing-each-other.md) |
| `seats 32806` | A new replica never became ready | The product | [Open](bugs/new-replica-waits-for-a-sweep-for-good.md) |
| `seats 20823` | Connections were reset despite `trust --keep-connections` | The product | [Fixed](bugs/restart-forgets-keep-connections.md) |
| `rebuild 5094` and `5192` | A rebuild copied wrong memory, and the group would stall on it | The product | [Opened again](bugs/rebuild-copies-wrong-memory.md) |
| `secret 397` and `1198` | No agreed checkpoint was left, or none that the log reached | The product | [Listed](bugs/doubt-that-never-ends.md) |
| `flood 1036` and `5014` | An upload stood still for 1.7 s, and a small request waited 170 ms | The product | [Listed](bugs/uploads-wait-when-disks-fall-behind.md) |
| 556, 6724, 11975, 59025 and those of `loss` | 1.5 s was missed at 3 to 5% loss | The product | [Listed](bugs/heavy-loss-misses-the-bound.md) |
| `seats 2401` | After `trust`, a damaged model disk drew its epoch from an age that never was, and so passed for foreign. The real store can only fall back to a promise that it has written | The model | Fixed |
| 4590, 12824 and 56628 | A client killed all three replicas in every cut, so the group killed the server, as documented. But the first cut came only after the seed had stopped excusing resets. Seeds that allow divergence asked for no checkpoint before that, and the session that the client had given up stayed deadly | The check | Fixed: they now ask for one. With that change alone the three pass on 52a983dc, with the same kills |
| 13762 | Two replicas died in every cut, and the third was down for 2.7 s and then rebuilding for 1.7, so the group killed the culprit. In between it called itself a backup for 37 ms, and the seed began its count of 3 s again | The check | Fixed: the third is back only once it counts. The seed then passes on 52a983dc |
| 10588, 11759, 14330, 15708 and 55507 | Four rare faults that cost time | The product | [Listed](bugs/rare-seeds-that-cost-time.md) |
| `cuts 5099` | Two replicas died in every cut, and the third had diverged, so the group killed the culprit. The seed excuses that only once the third has been away for 3 s | The check | Left as it is |

**The log's own seeds.** Of seeds 1 to 30,000, three failed with "two entries were committed at index": 2809, 15647 and 17019. That reads like a loss, and is none.
A follower can see that an entry is on two disks before its leader does. If that follower then loses its disk, nobody testifies to the entry, and a later leader may replace it without a new era.
No client can have seen it. 0.6.0 [allowed that on purpose](bugs/restarted-backup-waits-for-an-unsent-entry.md), and `restart.pml` has the rule, but the check had not followed, and the gate's first 100 seeds never met the case.
The check now forgets an entry only if one follower alone knew of its commit and that very disk is lost. Two other model testers read the change, and the three seeds pass.

**Models and planted bugs.** `models/check` on 6848dd4f proved all 40 claims, and found the fault in all 83 broken variants. `models/check long` did not run.
All 23 planted bugs were caught, on 6848dd4f or 52a983dc. The last to fall were `kill-before-output` at seed 289 and `kill-for-one-witness` at 182.

**What it taught.** The gate runs 50 to 150 seeds of each theme, and most of these findings need hundreds or thousands. The bug of the spreading memory had been called fixed on 150 seeds, and failed in 2 of 600 more.
