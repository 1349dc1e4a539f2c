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
| A second copy began 3 s after the first | A copy that the leader had called for did not count as the one shortcut, so one slow moment of the replay brought another | Any checkpoint that was cut for the joiner counts | Ready after 71 s, with a second crash meanwhile | 23.4 and 20.6, with the rows above |
| The primary handed over for "its disk is stuck" | Each cut for the joiner had ended its loan, so its log outgrew its room and lost all right of way. Its own checkpoint then left it 160 MB/s | Such a log waits 40 ms longer, and loses its right only at the utmost | One hand-over in two rejoins | See below |
| The source wrote only 112 MB/s, even so | A step into new blocks waits for the file system's journal, which commits once for each write of the log | Steps grow to 8 MiB while they take under 20 ms and the log is not late | | See below |
| With 4 GiB of cold files, the copy kept one request under way | Its window took the waits for both disks, of 5 to 50 ms, for a queue of its own | The source says how long it held each request, and answers that waited for the sink do not count. The source's reads give way to its log | 55 MB/s | See below |

**Wrong guesses.** We had suspected that the log's writes queue behind a checkpoint without rests. With right of way they did not: the disks were too idle, and not too busy.
And a quarter of the load on a quarter of the hardware is no model of the whole. A step then takes 12 ms, so the first change gained nothing there, and raised the worst wait from 135 to 201 ms.

**Long strides on a disk with little to spare.** At first a stride shrank only when it took over 20 ms itself. On disks of 1.6 times the input, commits then took 60 to 75 ms, and uploaders, whose TCP goes by that round trip, fell behind: 146 MB/s of 158, and waits of up to 1.1 s.
The primary's window held nobody back meanwhile, so a signal from it would not have helped. A late write of the log now sends the stride back to one step, and the step waits for all that the log has.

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

## A cadence by size

A checkpoint is due after four times its own bytes of log, if the next then has room to take twice as long as the last. The 20 s that bound a replay stay.
On the ordinary disks of 40 GB that changes nothing, since a loan there takes 18 s, and the log has room for 40.

## What is left

- **The joiner could run the checkpoint before either disk has it.** The copy would then take 2 s, and the rejoin about 8. But that is a running copy with no checkpoint of its own, a new state for elections, sweeps and the fallback log. It was not built.
- **A source that is amid a checkpoint finishes it first.** Giving that up saves nothing, since Linux would write its pages anyway.

## On separate machines

**The question.** There the network hurt, and not the disk: the time to reach the one good backup grew three to eight times in a rejoin, and clients waited for 2 to 5 s. A lab's cards are a queue with no processor behind it.
Do the copy's window and the lots keep the pauses under 400 ms on real ones, at half of the hot traffic with three losses of power?
