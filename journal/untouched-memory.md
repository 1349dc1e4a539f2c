# Why does the hot audit fail on a new machine?

**Problem.** `python3 -m tests.audit all DIR hot-1` [failed as a machine's first run](bugs/hot-rejoin-with-a-small-log-stalls-clients.md), with waits of 6 to 8 s on idle processors, and a replica that was not ready in 60 s.
The suspects were memory that had never been touched, and the audit's fixed log of 1 GiB.

**Method.** A script printed each replica's state, each disk's bytes and the clients' waits every 0.8 s, and sampled the kernel's stacks. Commit d2cf4ea1 has it, with the switches and the model below.

## It is the memory

All of these are e084ec38, on one new virtual machine of 32 quiet AMD cores. We first touched and freed 48 GiB. For the last run we held on to all that had been touched, which made the machine new again.

| Memory | One thread fills it at, MB/s | `hot-1` | Its worst wait, ms |
|---|--:|---|---|
| Touched, seeds 1 to 3 | 1,870 | Held three times, in 33 to 35 s | 254, 217, 213 |
| Untouched, seed 1 | 340 | **Failed** | 9,230 |

The log's size was the same in both. [An earlier trace](input-ration.md#what-is-slow-on-a-new-machine) had found this cause, and we had wrongly hoped that the window and the new rejoin would outweigh it.

## The roofline

The audit's disk is ext4 on a loop device, on a second ext4, in memory. One after the other, both layers copy each new block into new pages. So 340 MB/s become at most 170, and with the flushes the trace shows 95 to 130.
The load is 156 MB/s, and every block of the first 40 s is new.

| What the audit asks of such a disk | MB/s |
|---|--:|
| The log, for [waits under 1.5 s](input-ration.md#what-no-design-can-do): 75 of input, with shares that are exactly equal, and a tenth for frames and the journal | 83 |
| A checkpoint of 1 GB within the 60 s, less the restore and the replay | 25 |
| The same, if the source must first finish another | 50 |
| What the disk gives | 95 to 130 |

So a perfect design would just fit, and ours does not:

| From the crash, s | Input carried, MB/s | The longest wait, s | What happens |
|---|--:|--:|---|
| Before it | 84 | 1.6 | The disks are full already |
| 0 to 42 | 78 to 106 | 1.4 to 2.6 | The log has right of way. The source's first checkpoint gets the rest, and the joiner waits for it |
| 44 to 54 | 31 to 36 | 3.3 to 9.2 | The checkpoints have the disks. By its size the log had reached its utmost room, where it loses its right of way |
| Afterwards | 112 to 122 | 0.8 | The log reuses its blocks. But the source has fallen 3.6 s behind, and copies from the primary |

Small requests waited 110 to 200 ms in the second row, and up to 1 s in the third. The long waits are those of uploaders that keep 480 KB in flight.

## What did not help

`slow-drive` was patched to charge only for new blocks. At 150 MB/s it gave the same rates and the same phases as the new machine. These are single runs of one crash, on 32 busy cores.

| | The longest wait, s | Ready in 60 s |
|---|--:|---|
| As it is | 10.4 | No |
| The log keeps its right of way beyond its utmost room | 9.0 | No |
| And a log that has outgrown `log_size` gets no 40 ms of patience | 6.2 | No |

Neither was kept. The waits are over 1.5 s before either rule applies, and a log without a bound fills the disk. Touching the memory in the audit's setup would make it pass, but that changes the test, so we did not.

## What the traces found beside it

These made a slow disk worse than it had to be. None makes the audit pass on a new machine.

| Seen | Cause | Change | Gain by itself |
|---|---|---|---|
| A model tester's joiner changed its source twice in 7 s. Another lost a copy that was two thirds done | One write of 500 ms made the source count as stuck. The joiner then asked the primary, whose disk was no better | A source that has been asked gets 3 s. So does the lender of an image | Only in a unit test |
| A joiner lost a copy that had 957 of 964 MiB. On separate machines, a crash then found no ready backup, and clients waited 18 s | The source fell behind, and took a shortcut itself | It takes none while its peer asks it for a checkpoint | Only in a unit test. It may still do so while that peer restores |
| With a third of the load and of the log, each disk wrote twice its input | Segments under 32 MiB were always filled before use | The log's growth in a second decides, from 4 MiB on | The primary's disk wrote about 65 to 80 MB/s for 50 of input, where it had written 75 to 85 for 40. The first run had busier cores |
| The source's scrub was reading in half of the samples | The audit asks for a pass every 10 s, and the scrub ignored the log | It gives way, and slows to 4 MiB/s while the log is late | It then read 4 to 10 MB/s. Not timed before |

Once, with other work on the machine, the disks of two replicas were full for 8 s while neither runtime wrote back, and the log got 9 to 30 MB/s. We infer that Linux was flushing whole files. Right of way cannot reach those writes.

## What is left at the hot load

One run each at eebf13eb, on 32 quiet AMD cores whose memory had been used. That commit lacks the rule on a source's shortcut, and the window's floor of 2 MiB.

| | Result | Target |
|---|---|---|
| `hot-1` | 73 ms at the crash, 45 at the cut and 109 at the freeze | 1,500 |
| `bench/table --no-bare --warm-up 2 --crashes 1 --long-seconds 10 peak-ordinary` | 31 ms with no fault, 105 at the crash and 121 in the rejoin; **ready after 22.3 s** | 150; 20 |
| `bench/table --no-bare --warm-up 2 --seconds 3 flood-cards` | **1,461 ms** in the first three seconds, and then 33 to 115 | 150 |

The earlier 202 to 397 ms were from other machines, so this is no gain of these changes. On another machine, three runs of 8242b48b gave crashes of 120 to 168 ms, rejoins of 199, 230 and 1,138, and 30 s. The same row as a new machine's first run gave 1 to 2.3 s and no rejoin in 40 s, since its disks lie in memory too.

**The 22.3 s** were 1.8 of starting, 7.1 of awaiting, 8.1 of copying and 5.1 of replaying. From the joiner's return to the end of the copy, the source's disk was 91 to 98% busy and wrote about 300 of its 343 MB/s. So the copy is within an eighth of the disk's limit,
and only the awaiting could go. The source had begun a checkpoint one second after the crash, and finished that first.

| Option | Why it was not built |
|---|---|
| No routine checkpoint while a replica is away | It helps only one that returns within seconds, as in this row. Otherwise the primary runs out of room, and cuts by itself |
| The joiner takes the checkpoint that is under way | It then needs the log since that cut, from the primary's disk. By calculation that wins only in the first 2.5 s of a checkpoint's 8.5 |
| The source gives it up, and syncs only the steps that the next one uses | It would save all of the wait. But it changes what a commit makes durable, which needs more testing than we gave these changes |

[The flood's first seconds](floods.md#result) and [three times the hot load](short-turns.md#the-other-targets-at-641f0580) are as they were. No pacing code was removed.
