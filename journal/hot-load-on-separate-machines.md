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
Losses came only at its end. **So the tunnel between those two machines stalls,** and we do not. The bare server's worst waits, of 350 to 1,000 ms in only 10 s, fit that.

**The last question,** for four sets: what do both kinds of disk give with the release's programs?
They were worse than the last run even with no fault. So: is that the machines, or the programs?
