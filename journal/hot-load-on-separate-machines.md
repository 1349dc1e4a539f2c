# Half the hot load on separate machines

**The question.** With half of the hot traffic and three losses of power, does every client go on within 400 ms? And what happens on disks that are throttled to 125 MiB/s, which is 1.7 times the input?
[The last runs](what-commits-leave.md) gave 624 ms and 4.3 s. A lab has neither such paths nor such a throttle, and four machines are the least that have them.

```sh
bench/breakdown machine --replicas A B C --client D --scale 0.5 --seconds 15 --crashes 3 --down 8 --patience 40 --settle 25 \
    --disk-mb 940 --card-mb 517 --state DIR --out LOGS
```

Each set has four virtual AMD EPYC machines of eight cores, about 2 ms apart, over tunnels that use those cores. Each run begins with 10 s of the bare server on the same machines.
A pause is the longest wait of any request, with clients' own BBR probes.

## The window's floor

[The fleet's run](whole-fleet-placed.md#the-pauses-that-were-ours) blamed the floor of 512 KiB. Does 2 MiB do better here, and what does it cost? Four sets ran 6703859a with each floor in turns.

| Disks | Set | Floor of 512 KiB: bare; ours, ms | Floor of 2 MiB |
|---|---|---|---|
| 940 MB/s | 1 | 352; 1,427 | 819; 878, and 356; 1,031 |
| | 2 | 729; 8,825, and 365; 6,972 | 414; 1,625 |
| 125 MiB/s | 3 | 1,008; 3,657, and 582; 18,111 | 446; 2,893 |
| | 4 | 11,665; 22,710 | 12,059; over 33,000 |

**The larger floor did better on each set that could carry the load,** most of all on the second, whose one machine lost up to 3.5 cores. But the runs are few, and the same set varies much from one to the next.
The median request did not suffer: with no fault it took 8 to 58 ms, against 7 to 101. The fourth set says nothing, since the bare server too fell behind there. Its second column's run ended with 803 connections
unchecked, because the replicas stop 25 s after the load. Its third run was abandoned. Every other run verified all 9,400.

**The 18 s came from a crash with no backup ready.** The joiner had been away for 8 s, and copied for 28 s from the only good backup. Meanwhile that one began to copy a checkpoint too, from the primary, and its server fell behind.
When the primary crashed, the successor had 14 s of log to run first.

## The stalls that no replica sees

Even on good machines, the gateway's packets wait 130 to 230 ms every few seconds, and uploaders then wait two or three times that. Is that the path, or are we slow to read the link?

We sampled both ends' sockets every 35 ms through one such stall. Both receive queues stayed empty, and both windows were open. The round trip rose from 11 to 116 ms, and each way carried about 15 MB/s, where 70 to 130 are usual.
Losses came only at its end. **So that stall began in the tunnel between those two machines.** The bare server's worst waits, of 350 to 1,000 ms in only 10 s, fit that.

But we make more of such a path than we need to. All 9,400 connections share one TCP connection from the gateway, under Reno, whose window counts segments and halves at each loss.
In those samples that window was full about half the time, with 40 to 100 segments that averaged 10 to 25 KB where 60 would fit. More connections on a link that waits for the network [were tried later](links-on-narrow-paths.md).

## The release's programs

Four new sets each ran 52a983dc once on each kind of disk. All 9,400 connections were verified in every run. **400 ms was missed in all eight, and in all eight before the first fault.**

| Worst pause, ms | Set 1 | Set 2 | Set 3 | Set 4 |
|---|--:|--:|--:|--:|
| **Disks of 940 MB/s.** The bare server | 397 | 1,016 | 377 | 934 |
| No fault yet | 1,074 | 1,905 | 1,639 | 1,995 |
| The three crashes | 162, 286, 119 | 1,805, 1,011, 1,531 | 1,657, 1,166, 107 | 1,445, 490, 242 |
| The successors served after | 72, 32, 43 | 427, 111, 66 | 79, 92, 24 | 25, 168, 102 |
| The three rejoins | 2,499, 502, 320 | 904, 2,238, 328 | 1,215, 511, 1,716 | 285, 464, 250 |
| Ready after, s | 10 to 16 | 14 to 20 | 8 to 9 | 12 to 17 |
| The whole run | 2,499 | 3,579 | 1,796 | 2,194 |
| **Disks of 125 MiB/s.** The bare server | 438 | 811 | 729 | 1,147 |
| No fault yet | 2,002 | 3,208 | 1,141 | 2,066 |
| The worst crash | 1,324 | 2,468 | 1,037 | 1,662 |
| The worst rejoin | 2,473 | 3,189 | 1,639 | 2,731 |
| Ready after, s | 26, 31, 30 | 38, 22, not in 40 | 20, 24, 32 | Twice not in 40, and 38 |
| The whole run | 2,556 | 4,857 | 1,639 | 2,731 |

The whole run includes the time in which all replicas were ready. Eight of the eleven crashes' pauses of over 1 s began 0.4 s or more before the crash. Two runs had one needless hand-over each, for a lossy path to the gateway.
For two of the throttled sets, the table gave two crashes the same figures, so one crash of each is not measured by itself.

On the fast disks, the primary's own stages took 3.6 ms on average in a period that paused for 1.6 s, and the gateway's packets waited for up to 220 ms. Intake fell to 50 to 62 MB/s of the 79 offered, for tens of seconds.
Bare echoes from the client's machine then took 19 to 26 ms, against 6 to 15 otherwise. So the path from the gateway is the limit here, and the rejoins add little to it. The throttled disks cost only somewhat more, and no longer 4 s in a rejoin.

## The machines, or the programs?

Those figures are worse than the last run's 240 ms with no fault. So four more sets ran 3406970f, which lacks the latest changes, and 52a983dc in turns, with `--crashes 0 --seconds 30`.

| Worst pause, ms: bare; ours | Set 1 | Set 2 | Set 3 | Set 4 |
|---|---|---|---|---|
| 3406970f | 549; 5,773 | 244; 1,880 | 340; 4,305 | 10,486; void, since the bare run overran the timetable |
| 52a983dc | 67; 1,024 | 430; 610 | 451; 6,724 | 467; 5,663 |

**The latest changes are not the cause.** In each of these runs some machine lost 2.9 to 4.6 cores for a time, and one earlier run, on quiet machines, had paused for only 31 ms with no fault.
We did not compare with 5c0221ae itself. But the bare server bears the same machines far better, as it sends a third of the bytes, over many connections.
So 400 ms at this load needs better paths than these, or a link that makes more of them.
