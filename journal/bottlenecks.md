# Where the bottleneck was, as it moved

The profiles are `perf record --call-graph dwarf` in the lab, on a 32-CPU machine at a load average
of 50 to 110. Figures marked quiet are three runs on an idle machine of the same kind.

## The hot load

It asks for 25,000 requests/s, 156 MB/s in and 250 out. We expected the server's one thread to be
the limit from the start, since bare diod uses three cores for it. It was the second limit.

1. **The primary's replica thread** was 90% busy, while the server's was 55%. It spent 60% of its
   time on links: 28% in `send`, 18% encrypting and copying for that, 9% receiving and decrypting.
   Large batches now go to writer threads (2ba444c).
2. **The server's thread** then ran, or waited for a CPU, 90% of the time. Nothing in it stood out:
   diod 24%, the volume's reads and writes 15%, hashing 9%, TCP's allocations 6%. We took the cheap
   parts: [larger pages](tcp-cost-per-request.md) (ca6356b), and AVX2 for the hash (f2d93eb), which
   went from 10 to 26 GB/s on a 4 KiB block. Moving the volume's writes to another thread would save
   7% of it, and was not tried.
3. **Checkpoints** tipped it over. Within seconds each replica cut one of 600 to 800 MB and stopped
   for 50 to 350 ms. The primary then handed over because its server "fell behind", in six runs of
   seven. It now waits longer (85e417d), and [cuts less often](memory-checkpoints.md).

| Quiet | Carried | p50 |
|---|---|---|
| `baseline` | 87-96% of the requests | 217-451 ms |
| 17b7c54, with writer threads | 124-138 MB/s in | 101-174 ms |
| 216c8fb | 98-100% of the requests | 15-87 ms |

A later comparison, with the two builds taking turns on another quiet machine, showed a smaller gain.
`baseline` carried 94-97% with a p50 of 68-160 ms, and 7870a93 carried 94-103% with 11-139 ms. The new
build's p99 was lower in each pair, but the ranges overlap. The load is so near the limit that the
machine matters as much as our changes did.

The next limit was checkpoints again, and not the server's thread as we had thought: with none, p99 was
13 ms. After that came the lab's one disk, and then the primary's and the gateway's threads.
[When to cut a checkpoint](checkpoint-timing.md) has those steps.

**Wrong guesses.** Under overload some uploads waited 3 to 6 s while others flowed, and we blamed
the gateway's queue for being unfair. But 280 uploaders with eight chunks each have 134 MB
outstanding, which takes over 2 s at 60 MB/s in any order. Only capacity helps. We also blamed the
clients' BBR; with CUBIC the pauses were as long. And half the hot load once queued for seconds with
no thread above 63%. On the next run the shared disk proved 97% busy, so later profiles kept their
state in memory.

## Redis

| Quiet, 3,000 connections | Requests/s |
|---|---|
| Bare, with 8 I/O threads | 142,000-214,000 |
| `baseline` | 139,000-150,000 |
| 9594b60, with [TCP in stages](tcp-cost-per-request.md) | 167,000-176,000 |
| 17b7c54, with [huge pages that last](memory-checkpoints.md) and writer threads | 197,000-214,000 |

In that later comparison `baseline` served 175,000-176,000 and 7870a93 233,000-255,000, while bare
Redis ranged from 175,000 to 247,000.

The hope was twice bare Redis, because bare Redis spends over 85% of its time in the kernel and ours
spends none there. But the kernel's work moved rather than vanished: each packet is still a read or
a write of the gateway's TUN device. Its writers were the largest consumer, and half their packets
were bare acknowledgments, which [now ride on the reply](tcp-cost-per-request.md) (20ccb7a). In the
same profile the server's thread, the primary's and the gateway's reader were about equally busy.
Over half of the server's thread is Redis's own code, mostly waiting for memory.

That equality misled us. The primary and the gateway batch more as they get busier, so they look full
at any high rate: about a third of each was sending and waking, mostly paid once a turn. When
[the server's thread got faster](prefetching.md), both kept up with 30% more.

## Peak upload

Bare diod writes 6 GB/s into the page cache, on 13 cores. Ours takes 340 MB/s (quiet). The primary's
replica thread is the limit: copying entries for the two backups 15%, decrypting 15%, `recv` 10%,
`send` 9%, and four more copies of 3 to 6% each. The server's thread is half as busy. Sharing one
buffer from the gateway's link to the peers' links would remove about a third of that thread's work,
which is far from the ninefold gain needed. Receiving on several threads would be the next step.
Neither was tried.

## Distant backups

With both backups 100 ms away the group carried 4% of the mean load. The cause was
[BBR on our links](lab.md). With CUBIC it carries 99% of the requests and 92% of the uploads.

## The mean load

No thread is saturated, so the cost is in hand-offs. On the primary's replica thread `send` takes
28%, `epoll` 10%, `recv` 9% and waking other threads 8%. [Spinning and shorter gathering](entry-pacing.md)
did not bring p99 down.

## 30,000 connections

A run paused for 6.3 s some seconds after a crash, which is just what five retransmission timeouts
add up to. It had nothing to do with the crash or with TCP. One generator had finished and closed
15,000 connections, and 66% of the server's time went to one loop in diod, which walks a linked list
for each client that leaves.

## A loss in bulk rate that was not there

One run of `bench/table bulk` near release 0.2.0 gave 249 MB/s up and 619 down, against 340 and 735 on
record, and we blamed the digests' extra write. The two releases then took turns on one quiet machine,
with `--seconds 4`, and cannot be told apart:

| MB/s | 0.1.0 | 0.2.0 |
|---|---|---|
| Upload | 323, 282, 298 | 329, 285, 320 |
| Download | 652, 710, 717 | 703, 674, 678 |

## Slow rejoins that followed the disk

At f762d35, `bench/table crash-hot --crashes 4` failed with a pause of 5,153 ms. Nothing was lost, but two
rejoins took about 70 s, and a primary handed over for a stuck disk. We suspected the rule for
[a quick server](overload.md), so a build from before it took turns with one from after, on one quiet
machine. Both were slow in the same stretch of time, and both recovered together.

| Build | Seed | Pause at each crash, ms | While the machine rejoined, ms | The rejoin took, s | The disk wrote, MB/s for each 10 s |
|---|---|---|---|---|---|
| 91e2fdc | 900 | 274, 807, 164 | 808, 2,777, 2,597 | 66, 29, 30 | 580-1,130 |
| 43d2da3 | 900 | 132, 308 | 207, 2,101 | 15, 67 | 350-1,090 |
| 91e2fdc | 901 | 278, 401, 478 | 521, 546, 2,258 | 17, 16, 137 | 530-1,150 |
| 43d2da3 | 901 | 589, 891 | 846, 1,628 | 19, 115 | 560-1,110 |
| 91e2fdc | 902 | 215, 190, 144, 123 | 186, 405, 317, 844 | 9, 12, 14, 18 | 1,040-1,190 until the last |
| 43d2da3 | 902 | 229, 155, 186, 151 | 247, 396, 248, 655 | 9, 15, 16, 17 | 1,040-1,180 until the last |

The first four runs were stopped after 200 s, before their final check. The last two passed. A group
that is slow also writes less, so this does not prove that the disk was the cause. But with its state
in memory, aea128c rejoined in 6 to 12 s ten times running. On disk it had
[the same slow stretches](earlier-figures.md#the-hot-load).
