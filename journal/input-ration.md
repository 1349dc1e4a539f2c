# Rationing input for slow disks

**Problem.** When the disks fell behind the hot load, [uploaders waited 4 to 8 s](hot-rejoins.md#the-long-waits), and a returning replica never became ready.

**Method.** A preloaded library gave the log's writes a latency or a bandwidth, which could change under load. A throwaway patch traced the audit on new virtual machines. Most runs shared
32 cores with other work, and each figure is one run, so only large differences count.

## What is slow on a new machine

One thread there gets 170 to 240 MB/s of memory that has never been touched, against 2,400 afterwards. The audit's disks copy each new block twice, one after the other.
So each took 105 MB/s in all, for a load of 156 that is written to the log and again to the volume. The log got 55 to 85.

## What no design can do

The load has 282 uploaders, and the busiest keep 480 KB in flight. If they get `f` bytes a second, each request waits 480 KB / `f`, wherever it queues. The best `f` is the equal share.

| Uploads carried, MB/s | 106 | 88 | 55 |
|---|--:|--:|--:|
| The longest wait once shares were equal, s | 0.9 | 1.1 | 2.4 |

So under about 75 MB/s this load misses 1.5 s by its own queues, and **the audit still fails on a machine whose memory is untouched.** On two such machines only the first part failed, and the twelve that followed held.

## What we added to that

Up to 48 MiB waited for the disks, unacknowledged. Round trips were 0.25 to 0.5 s, for small requests too. BBR sizes its window by the least round trip of the last 10 s,
so within a few seconds some clients were down to ten segments a round trip.

| Option | Result |
|---|---|
| Shorter rounds, so that the server reads less | Not built. A round is a time, and 1 ms is 1 MB of uploads |
| Stop reading from gateways sooner | Not built. The same queue would stand in the gateway |
| A fair queue of packets in the primary | Not built. Its oldest packet would keep all later ones in the gateway, 100 MB of the 64 that it has |
| A fair queue in the gateway | Not built. It needs credit on the link. It alone would also cover the first seconds |
| **Reopen windows at the speed of commits, in equal parts** | Chosen. Only the primary decides, so no runtime changes |

The longest wait in seconds, and the median request's in ms once it had settled:

| The log's disks | Before | After |
|---|---|---|
| Drop to 120 MB/s | 4.0; 130, in the audit | 1.0; 35 |
| To 100 | 3.2 and 5.6; 250 | 1.7 to 2.1 within the first six seconds, and then 1.2 to 1.5; 60 |
| To 60 | 5.6; 490 | 2.3 to 4.7; 110 |
| Take 30 ms a write | 7.9; 320, at 68 MB/s | 1.4; 63, at 100 to 140 MB/s |

Only the second row was measured with the final constants.

**The first seconds.** A window cannot be taken back, and the hot load has about 100 MB of them open. The busiest clients use theirs up first, and then pay for all the others'.

| Variant, at 100 MB/s | The longest wait, s |
|---|--:|
| The limit may fall to nothing | 1.7, 2.8 |
| To 30% of what is committed | 2.0, 2.2 |
| **To 50%** | 2.0, 2.1 |
| To 70% | 2.0 to 2.9 |
| To 85% | 3.1, 3.4 |
| Larger parts for larger windows | 2.9 to 3.9 |
| At 50%, no part for a client that has one unused | 2.4 |

So a slowdown that lasts 3 to 6 s can now cost the busiest uploader more than it did: without a ration, waits passed 1.5 s only after 3 to 7 s.

## Latency is not a queue

A write took at most 2 MiB, so a disk that needed 30 ms for any write carried 68 MB/s. The log now learns that latency from small writes, and makes every ninth a small one if need be.
It sizes its writes by it, and each replica publishes it, so that the ration leaves room for what is merely on its way.

We first thought of taking the least time of a commit instead. But under a standing queue that is the queue's own time, so the aim would creep upwards.

## Laggards

We also rationed input to 85% of what a lagging backup ran, and [took that out again](bugs/slow-disk-kept-a-backup-behind.md). The speed of commits can mislead in the same way, so no limit is under 32 MiB/s.
Before that floor, a crash among distant nodes once carried half as much as without a ration.

## Checkpoints that never ended

Each step of a checkpoint waited behind a write of the log, and then rested for twice that: about 15 MB/s, in up to five passes. So a checkpoint took 45 to 60 s, the log grew to 4.5 times `log_size`, and
all its blocks were new and slow. [It now hurries](bugs/checkpoint-rested-while-the-log-outgrew-its-room.md).

## What is left

- With `log_size` at 1 GiB, which is 6 s of this load, a replica with a slow disk drops the log that its copy needs. It copied three checkpoints in a row, and was not ready in 60 s.
- A new primary opens every window to its floor.
