# How often to log an entry, and whether to spin

**Problem.** A request crosses about eleven thread wake-ups on its way through the gateway, three
disks, two runtimes and back, and each costs 30-60 µs in these virtual machines. At the mean load
the group used 3.7 cores against bare diod's 0.6, and its median was 1.7 ms against 0.17.

Two knobs were built in commit 17b7c54 and run in turn on a quiet 32-core machine (diod in the lab,
mean load, three runs each, lowest to highest).

| Variant | p50 ms | p99 ms | Lone request p50 ms | Cores, whole machine |
|---|---|---|---|---|
| Gather 400 µs while an entry is in flight; sleep when idle | 1.63-1.84 | 3.5-4.5 | 0.94-1.06 | 3.7-4.0 |
| Gather 50 µs | 1.58-1.78 | 3.6-3.8 | 0.94-1.15 | 4.2-4.3 |
| Gather 1,500 µs | 1.89-2.14 | 4.2-6.5 | 0.90-1.17 | 3.3-3.4 |
| Replica loop spins 200 µs after each event | 1.41-1.55 | 3.3-4.2 | 0.68-0.87 | 5.0-5.1 |

We expected gathering to add half its length to every request. It adds almost nothing at 400 µs,
because the disks group their writes anyway: an entry sent sooner only waits there instead.

Spinning takes about 0.25 ms off the median and nothing certain off p99, for 1.3 more cores. It would
not bring p99 within 2 ms of bare, and on machines that several groups share it takes cores that the
servers need. We kept sleeping, and 400 µs.

## Fewer entries on a crowded machine

The aim was twice as many mean groups on one machine, with p99 under 10 ms. Much of a group's cost comes with each entry. With a fixed spacing between entries
(one run each, state in memory, on a busy machine):

| Spacing | Cores of all nodes | p50 / p99, ms |
|---|--:|---|
| None | 2.56 | 1.9 / 8.7 |
| 1.5 ms | 1.94 | 2.8 / 10.9 |
| 3 ms | 1.55 | 3.5 / 11.6 |

Commit 92cd2c6 spaces entries by up to 3 ms only while the primary's thread waits for a processor. Three mean groups on eight cores that other work
shared, in turns:

| | Cores | p50, ms | p99, ms |
|---|---|---|---|
| Without | 4.9, 4.6, 6.0 | 8, 11, 6 | 29, 34, 25 |
| With | 4.5, 4.6, 4.9 | 15, 21, 7 | 71, 69, 31 |

It was slower each time, so it is not merged. But there one program's p99 also ranged from 106 to 532 ms between runs, and other work took whatever was saved.
On a quiet 32-core machine that only such groups and their load fill, it won. These are three runs in turns of `bench/fleet capacity`, 4 s for each size, with state in memory:

| p99, ms | 8 groups | 10 | 12 | Replicas' cores for 10 |
|---|---|---|---|---|
| 0.4.0 | 11.3, 7.0, 6.8 | not tried, 14.0, 12.8 | | 20 |
| Without | 8.3, 7.8, 7.3 | 15.6, 14.7, 12.0 | | 20 |
| With | 5.6, 5.4, 5.4 | 8.7, 8.1, 8.4 | 46.6, 15.0, 16.6 | 16.4 |

That is 10 groups instead of 8, and not the 16 that we aimed at. At 12 the replicas and their servers took 16.5 cores and the gateways 4.5, and the generators and the lab's network
came on top. The next design also gathers longer on a crowded machine, without reading the scheduler's counts, so this one stays out.
That may have been the wrong choice. With the next design, 10 groups had a p99 of 15.1 ms and took 18.3 cores, in one undisturbed run on another machine. The two have not been run in turns.

### Where ten mean groups' cores go

Three seconds of `perf record -g` on 32 virtual cores, with state in memory and logs of 64 MiB, which makes checkpoints frequent. The figures are cores for one group.

| | Own code | Encryption | Kernel: network | Sleeping and waking | Files | The rest | In all |
|---|--:|--:|--:|--:|--:|--:|--:|
| Three runtimes, with diod | 0.46 | | | 0.07 | 0.18 | 0.13 | 0.84 |
| Three replica processes | 0.28 | 0.10 | 0.14 | 0.13 | 0.05 | 0.02 | 0.73 |
| Gateways | 0.03 | 0.02 | 0.12 | 0.02 | | 0.01 | 0.21 |
| The generator | 0.05 | | 0.08 | 0.02 | | 0.01 | 0.15 |

So 16 groups would take 31 of the 32 cores, and a p99 of 10 ms needs about a third of them idle. Longer gathering can save only part of the network and of the waking, which are 0.6 of the 1.9 together.
Most of the rest is the server and its files, three times over. **Twice 0.4.0's number is missed.**

We infer that what 92cd2c6 had, and the next design lacks, is length: a third of a crowded trip is about half of its 3 ms. Commit f67842e has switches for that. Gathering up to 3 ms took the replicas of
ten groups from 18.9 to 18.0 cores, in one run each. The hypervisor took 62 s of CPU from those two, and their p99s of 164 and 154 ms decide nothing. So the rule stays as it was.

## Gathering at the gateway

The targets at the mean load were a median of 1.2 ms and 2.3 cores. Every profile is flat, and a quarter of each main thread goes to sleeping and waking. So only fewer wake-ups help.
While the primary gathered, the gateway still woke for each packet, sent it, and woke the primary. Now the primary tells the gateway how long to leave its device unread.
That time follows an entry's *trip*, from being logged until it is committed and has run. A crowded machine lengthens the trip, so nothing need measure the crowding.

On a quiet 32-core machine, state on disk, with the switches of be50fed. Each is one run of 4 s. The host was slower in the first sitting, and runs from which it took its processors away are left out.

| Gathering | Where | First sitting: p50 / p99 in ms, cores | Second |
|---|---|---|---|
| 400 µs, as before | Primary | 1.79 / 3.2, 3.23; 1.76 / 4.0, 3.27 | |
| 400 µs | Gateway | 1.90 / 5.3, 2.91 | |
| 200 µs | Gateway | | 1.41 / 2.6, 3.17 |
| Half a trip | Primary | | 1.39 / 2.5, 2.86 |
| Half a trip | Gateway | 2.05 / 4.1, 2.78 | |
| 0.8 of a trip | Primary | | 1.74 / 3.2, 2.42 |
| 0.8 of a trip | Gateway | 2.40 / 4.4, 2.32 | 1.70 / 3.3, 2.17 |

So the gateway's gathering saves a tenth of the cores by itself, and the longer time a sixth, for about 0.3 ms. No setting meets both targets, and none the median:
[ten wake-ups and a durable write](one-wait.md#what-is-left) take longer than that. Nobody notices 0.3 ms, so we took the cores.

The time is three quarters of a trip up to 750 µs, or a third of a trip up to 3 ms. It applies only while entries overlap, 256 clients are connected and the server keeps up.
A few clients, or those of a full server, send their next request when the last is answered, so any wait is lost throughput for them.

That rule was then switched on and off within one run (7f330342). These are medians of five to ten turns each.

| | Without | With |
|---|---|---|
| Mean load on 14 cores, state on disk: p50 / p99, cores | 1.29 / 2.74, 2.78 | 1.51 / 3.11, 2.29 |
| The same on eight overloaded cores | 3.53 / 10.0, 2.39 | 3.56 / 9.3, 2.01 |
| Redis at its peak on 14 cores, requests/s | 135,000 | 139,000 |

## Cutting at the disk's pace

**Problem.** "Nobody notices 0.3 ms" was wrong. A save is eight requests in a row, and a client's kernel makes dozens for one click. A trace put gathering at 540 µs of a request's 2,090,
to save processors that were idle.

The switches of commit 7d6b5f6b took turns within a run, on 32 virtual AMD cores that ran nothing else, with all three logs on one disk. Each cell has three runs, of two turns each.
A *chain* is one client that sends its next request when the last is answered.

| While an entry is on its way, the next is cut | Mean load: p50, ms | p99 | Cores | Entries/s | A chain amid that load: p50 |
|---|---|---|---|--:|---|
| As before, after about 750 µs at the gateway | 1.95, 1.68, 1.80 | 3.2, 2.8, 2.8 | 2.5, 2.5, 2.4 | 1,400 | 1.71, 1.50, 1.66 |
| After 400 µs | 1.54, 1.55, 1.43 | 2.4, 2.6, 2.2 | 3.4, 3.2, 3.2 | 2,100 | 1.42, 1.34, 1.34 |
| Each 450 µs on average, but two at once | 1.53, 1.46, 1.46 | 2.4, 2.4, 2.3 | 3.3, 3.3, 3.2 | 2,200 | 1.49, 1.37, 1.38 |
| Each 400 µs, but three at once | 1.50, 1.42, 1.42 | 2.2, 2.2, 2.3 | 3.6, 3.4, 3.3 | 2,500 | 1.30, 1.44, 1.31 |
| Each 300 µs, but two at once | 1.43, 1.31, 1.44 | 2.2, 2.1, 2.3 | 3.7, 3.6, 3.7 | 3,100 | 1.27, 1.32, 1.28 |
| After 200 µs | 1.47, 1.34, 1.35 | 2.3, 2.1, 2.3 | 3.7, 3.8, 3.7 | 3,100 | 1.36, 1.25, 1.29 |
| At once | 1.35, 1.28, 1.38 | 2.3, 2.0, 2.4 | 3.7, 3.7, 4.2 | 3,500 | 1.42, 1.43, 1.30 |

A chain on an otherwise idle group took 0.90 to 1.10 ms under every rule. It never waited.

All rules lie on one curve, where 0.1 ms costs about 0.3 cores, and it ends at 1.35 ms. There the disk is the gatherer: it has two writes in flight, and an entry that comes sooner waits for one of them.
So **an entry is now cut as soon as the disk could begin a write for it:** two at once, and then one in each half of a write's time. A fast disk means no wait at all. We had planned to mark the connections of chains,
and to cut at once for those. The last row shows that this would gain them nothing.

The cores matter only where they are short. So the gateways' gathering stays, but now follows the rule of 92cd2c6 above, which had won on a crowded machine. It begins when the primary's thread waits
for a processor for over a fifth of the time that it works, and reaches 3 ms at 45%. An entry's trip no longer counts, since backups in another zone lengthened it too.

The product then took three turns with its parent, on a slower machine of that kind (5e9ca037 and 4e821399, `bench/table --no-bare --warm-up 1.5 --seconds 2.5`). The later commit also has `poll` and the faster cipher, and neither was in use.

| | Before | After |
|---|---|---|
| Mean load: p50, ms | 2.30, 2.08, 2.08 | 1.81, 1.68, 1.63 |
| p99 | 4.2, 3.7, 3.8 | 3.6, 3.2, 3.0 |
| Cores | 2.7, 2.6, 2.5 | 3.9, 3.9, 3.8 |
| Hot load: p50 | 5.8, 5.4, 5.3 | 4.8, 4.7, 4.3 |
| p99 | 10.1, 33.3, 8.5 | 7.8, 8.3, 9.0 |
| Cores | 7.1, 7.1, 6.7 | 7.7, 7.9, 7.6 |
| Redis, thousands a second | 204, 216, 250 | 222, 246, 258 |

So the aim of 1.1 ms on three cores is **missed** on both counts. At the hot load the rule is too eager: it goes by the time of a small write, and a fixed 600 µs gave the same 4.0 ms there on 0.6 fewer cores.

With both backups delayed by 2 ms, the median went from 1.49, 1.47 and 1.49 ms to 3.74, 3.71 and 3.71. The 0.2 ms beyond the round trip is probably the lab's delay line, which is a thread that sleeps. The p99 rose by 3.5 ms.
