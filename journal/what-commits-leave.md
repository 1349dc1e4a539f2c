# How much of a disk or a link may a repair take?

**Problem.** [One rejoin](one-rejoin.md) ended on ordinary disks, but late: after 37 s, or not in 40, where 20 s is the target. A large copy took 55 MB/s of the 185 that its disk had to spare, uploads waited for up to 1.2 s, and the primary sometimes changed.

**Method.** The hot load ran at full size on `Hardware(2.2, 1.3, 2)`: disks of 343 MB/s, cards of 731, and 2 ms between machines. A throwaway script printed each disk's bytes, each replica's state and the clients' waits twice a second,
beside `perf record -e block:block_bio_queue -e block:block_rq_complete`. Unless a table says otherwise, a figure is one run on 32 quiet virtual Intel cores.

**The limit.** The log takes 170 MB/s of each disk. A checkpoint has 1.05 GB, so the source and the joiner each need 6.1 s for it, side by side. The cut and the restore add 1.3 s.
A replay gains 1.1 s on the primary in each second, so the 7.4 s of backlog take another 6.7. That is 14 s, and up to 6 more if the source is amid another checkpoint.

## What the trace showed, and what each change gained

| Seen | Cause | Change | Before | After |
|---|---|---|---|---|
| The joiner's disk took 90 steps of 1 MiB a second, and idled for a quarter of the time | A busy log always has a write that is 3 ms old. So right of way gave the volume one step for each, whatever the disk could do | While a replica waits, a write of the log is late only after 20 ms | The copy wrote 88 MB/s, and the disk 260 | 143, and 310 |
| The copy's last 4.5 s moved 30 MB, and the joiner's log stood for 966 ms | Its `fdatasync` also wrote the 350 MB that the killed runtime had left in the page cache. Then its scattered index blocks were written with rests | It syncs only its own ranges, and does not rest | 15.7 s for the copy | 9.7 and 8.4, with the row above |
| A second copy began 3 s after the first | A copy that the leader had called for did not count as the one shortcut, so one slow moment of the replay brought another | Any checkpoint that was cut for the joiner counts | Not ready in 32 s | 23.4 and 20.6, with the rows above |
| The primary handed over for "its disk is stuck" | Each cut for the joiner had ended its loan, so its log outgrew its room and lost all right of way. Its own checkpoint then left it 160 MB/s | Such a log waits 40 ms longer, and loses its right only at the utmost | One hand-over in two rejoins | Not measured by itself |
| The source wrote only 112 MB/s, even so | A step into new blocks waits for the file system's journal, which commits once for each write of the log | Steps grow to 8 MiB while they take under 20 ms and the log is not late | | Not measured by itself |
| With 4 GiB of files, the copy crawled | By reading, and not traced: beside the first cause, its window took the waits for both disks, of 5 to 50 ms, for a queue of its own | The source says how long it held each request, and answers that waited for the sink do not count. The source's reads give way to its log | 55 MB/s | Not measured |

**Wrong guesses.** We had suspected that the log's writes queue behind a checkpoint without rests. With right of way they did not: the disks were too idle, and not too busy.
And a quarter of the load on a quarter of the hardware is no model of the whole. A step then takes 12 ms, so the first change gained nothing there, and raised the worst wait from 135 to 201 ms.

**Long strides on a disk with little to spare.** At first a stride shrank only when it took over 20 ms itself. On disks of 1.6 times the input, commits then took 60 to 75 ms, and uploaders, whose TCP goes by that round trip, fell behind: 146 MB/s of 158, and waits of up to 1.1 s.
The primary's window held nobody back meanwhile, so a signal from it would not have helped. A late write of the log now sends the stride back to one step, and the step waits for all that the log has. That has not run at full size since.

## The copy's window

A model tester restored the limits that its test had first had, and it failed them. One request of 512 KiB is too much for a link of which the log takes nine tenths, since the next follows before the log's queue has drained.
The window may now fall below one request, and the copy then rests between them. At its smallest it takes the delay for the path's own. That replaced the probe.

| In the model of one queue | Before | After | Limit |
|---|--:|--:|--:|
| The log's longest wait, at 90% of 125 MB/s, ms | 64 | 8 to 15 | 19 |
| At 90% of 30 MB/s | 266 | 48 | 58 |
| The share taken of what is spare, at worst | 85% or more | 95% | 85% |
| Ten seconds after the path grows from 1 to 50 ms | Under 85% | 90% | 85% |
| With 40 ms of jitter, MB/s of 120 | Over 80 | 110 | 80 |

Resting in proportion to the last answer's time made the fall to the smallest window take 1.3 s on a path that had grown, and gave 84% in the fourth row. The rest now goes by the best time.

## A laggard's backlog

[The pace](catch-up-pace.md) had a rate that doubled and halved, and timed the other follower to learn when. It had 121 lines and six durations.
A backlog now goes in lots of 1 MiB, of which two are under way, so the laggard's own answers clock it and no queue grows beyond them. The quarter more than the log stays, as does the one signal that a queue cannot give: replies that wait for a gateway's link.

| Option | Why not |
|---|---|
| Twice what is under way to the other follower | A distant laggard beside a near follower would never catch up |
| A lot for each commit | If the other follower stalls, commits need the laggard just when its clock has stopped |
| The copy's window, for both | It has no floor that follows the log, so on a full card it would never end |
| Count clients that the primary's window holds as waiting | They are also held when commits need the laggard |

The first draft kept its limit until a crashed follower's link timed out, which took 998 ms in the test that allows 200. It is now lifted after 100 ms of silence.

**On a full card, no pace is gentle.** The laggard must get more than the log grows by, and replies pay for that. But a checkpoint comes from the other backup, and does not pass the primary's card.
So a follower that is over 32 MiB behind while replies wait now skips its backlog. Under the mean load, which needs 460 Mbit/s, on cards of 560 and four cores of a busy machine, a backup returned after 7 s:

| | The worst wait, ms | Ready after, s |
|---|---|---|
| The old pace, [on another machine](catch-up-pace.md) | 837 | 17 |
| Lots | 523, 734, 792, 994, 1,034, 1,338, 3,350 | 9 to 17 |
| Lots, and the skip | 85, 95, 156 | 9.5 to 9.9 |

## A cadence by size

A checkpoint is due after four times its own bytes of log, if the next then has room to take twice as long as the last. The 20 s that bound a replay stay.
On the ordinary disks of 40 GB that changes nothing, since a loan there takes 18 s, and the log has room for 40.

## The time that `status` gives

It took a replay to need as long as the primary's server had worked. But a replay never waits for input, and diod's took 0.6 to 0.85 of that. So it now assumes four fifths.

| Foretold over taken, in a rejoin's middle half | Before | After |
|---|---|---|
| `rebuild-large-memory`, on four cores of a busy machine | 1.17 to 1.46, with 6 GB | 1.05 to 1.25, with 4 GB. In a run with 6 GB that copied twice, 1.20 to 1.92 |
| The hot load on ordinary hardware | 0.94 to 1.44 | Not measured |
| The same with a tenth to spare | 0.69 to 1.51 | Not measured |

It still counts neither the source's own sync nor a later shortcut.

## Results

| | Target | Result | Method |
|---|---|---|---|
| Ordinary disks and cards, 2 ms apart | 150 ms; 20 s | 100 and 105 ms; 23.4 and 20.6 s | The traced run, before the strides |
| `bench/table peak-ordinary` | The same | **197, 217 and 309 ms; 28 to 31 s**, of which 7.5 awaiting, 9.8 copying and 10 replaying. At 039f0699, not ready in 40 s | 0b5522f6, three runs on a quiet machine. It has the first, long strides |
| A tenth to spare | 300 ms, and an end | **1,099 ms**; it ended after 74 s | One run, with those strides |
| A large rebuild | 600 MB/s; 300 ms | **128 to 292 MB/s**; 32 to 72 ms | 4 and 6 GB in memory, with all nodes and clients on four cores of a busy machine. 100 GB were not tried |
| Comparing memory, with hardware to spare | | None seen, in three rejoins of 3 to 6 s. On separate machines, up to 2.4 s of 8.1 | 0.3 of the hot load, on those cores. Hurrying the source's sweep had already cured that |

The large rebuild that had not ended in 100 s ends. Of its row's 68 s, 45 go to making the files and forming the group.

**The code is still larger than 0.6.0's.** Pacing and rejoining had 1,097 lines and 29 durations there, 1,651 and 34 at 039f0699, and 1,630 and 31 after these changes. Named states, the estimate, the copy's window and right of way had no forerunner.

## What is left

- **The joiner could run the checkpoint before either disk has it.** The copy would then take 2 s, and the rejoin about 8. But that is a running copy with no checkpoint of its own, a new state for elections, sweeps and the fallback log. It was not built.
- **A source that is amid a checkpoint finishes it first.** Giving that up saves nothing, since Linux would write its pages anyway.

## On separate machines

**The question.** There the network hurt, and not the disk: the time to reach the one good backup grew three to eight times in a rejoin, and clients waited for 2 to 5 s. A lab's cards are a queue with no processor behind it.
Do the copy's window and the lots keep the pauses under 400 ms on real ones, at half of the hot traffic with three losses of power?

```sh
bench/breakdown machine --replicas A B C --client D --scale 0.5 --disk-mb 940 --card-mb 517 --seconds 15 --crashes 3 --down 8 --patience 40 --settle 25 --state DIR --out LOGS
```

Four machines had eight virtual AMD cores each, and were 2.3 ms apart, with a network that goes through tunnels on those cores. Each column is one run of 5c0221ae, with all 9,400 connections verified. The primary lost power three times, and the third time its disk too.
Such machines vary much, so the earlier figures, from other ones, are only a guide.

| | Disks of 940 MB/s | Capped at 172 MB/s | Earlier: 5e9ca037 on each |
|---|---|---|---|
| The bare server's worst wait, ms | 455 | 352 | 250; 8,520 |
| No fault yet | 240 | **2,925** | 377; 1,306 |
| The three crashes | 187, 243, 161 | **1,338, 841,** 378 | Up to 2,547; 363 |
| The three rejoins | 312, 261, **624** | **1,355, 4,271, 1,877** | 2,186 and 5,294; 7,096 and 26,243 |
| Ready after, s | 8.1, 13.5, 12.3 | 17.0, 16.7, not in 40 | 36.5 and 33.1; not in 70, and 56.5 |
| The copies, MB/s | 133 to 237 | 76, 100, 37 | |
| In a rejoin, to reach a backup, ms (with no fault) | 2.9 to 5.0 (2.8) | 3.2 to 6.2 | 10 to 31 (3.9) |
| Needless changes of primary | None | None | None; three |

**The links are no longer what hurts, but 400 ms is missed.** The first run also had waits of 461 to 616 ms three times while all replicas were ready, one of them 1,007 with the client's own BBR. Each, like the 624, began with about 200 ms in which the gateway's packets were not settled, and which recurred every 5 to 20 s. We did not trace those.

- **The second rejoin copied twice.** We read its log thus: the source cut for the joiner at once, and the leader then had the joiner skip to the live log, beyond that cut. The leader now skips no further than what was asked for. Only a unit test has shown that cure.
- **A disk with a budget defeats right of way.** The capped disks are quick until their budget is spent, and then stall for about 100 ms. No write of the log is late until then, so a checkpoint takes the log's part of each budget, with or without a rejoin. [That is open](bugs/rejoin-on-ordinary-disks-holds-up-uploads.md).
- **A wrong guess** was that such stalls had shrunk the last copy's window to its smallest. In the model, with a tenth of all answers 50 ms late, it still takes 63% of what is spare. Ignoring stalls gave 78%, and raised the log's wait from 34 to 59 ms, so that was not kept.
