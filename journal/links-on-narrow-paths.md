# Links on narrow paths

**The question.** [On separate machines](hot-load-on-separate-machines.md), half the hot load paused for 1.8 to 3.6 s where the bare server paused for 0.4 to 1.0. What do those paths do to a link,
which queue do the slowest requests wait in, and which change ends that? A lab has only the paths that we think of. One group and its client take four machines.

## What the paths do

Each set has four virtual machines of eight cores, 1 to 2 ms apart, over tunnels that use those cores. Their Linux resends after 20 ms. We ran `bench/breakdown machine --scale 0.5` with dc86395c, and sampled every link's socket with `ss` every 50 ms.

| What we saw | Evidence |
|---|---|
| One connection gets less than its path has | Bare TCP between two idle machines carried 290 MB/s on one connection, and 510 to 530 on four or sixteen. BBR did no better than Reno |
| Some pairs give a connection only about 70 MB/s | A link to a backup carried 61 to 74 of the log's 79 MB/s for 40 s, with a full window and a round trip of 21 ms. A checkpoint's copy to the same machine carried 65 more beside it |
| So that backup kept skipping its backlog | The crash found it behind. The successor served after 570 ms, and uploads waited 1,375 |
| Such a pair seems to have two or three lanes, each with its own queue | Four connections sometimes shared 67 MB/s and one round trip, and 32 carried 120 |
| The gateway's path stalls for 100 to 300 ms every few seconds | Both directions lost packets at once. The bare server's worst waits are as long |

**A wrong guess** was that the gateway's link was the only trouble. In each of the first four sets, a link between replicas was narrow too. Small requests that wait behind bulk were not the cause: the worst waits were uploaders', for want of throughput.

## Options

| Option | Verdict |
|---|---|
| A connection for each hash of flows, with no order between them | A loss would hold up only some clients. But stamps, settling and the fence rest on the link's order, and the log is one stream, so it would not help the replicas' links. Not built |
| The strands that a high rate opens, in strict turns | The slowest connection would set the pace of all. Not built |
| Strands on every link, always | A fleet's gateway would hold 2,700 more connections, and a lone packet's loss is found only by a timer. Not built |
| Backing off when the round trip grows | The live links would yield to a checkpoint's copy, which backs off only at a loss. Not built |
| **Strands on demand, each given what it can send at once, with a second copy of what is stuck** | Chosen. Long paths already had the numbered parts, and the link's order is unchanged, so no model changes |

The first design opened three strands. On separate machines all four connections met in one lane several times, and such a link stayed at 67 MB/s. So a wait of 200 ms now opens four more.

It also opened them when the machine's own card was full, where they only lengthen the queue. In `bench/table flood-cards --scale 0.25`, on a busy machine, that tripled the median.
So bytes that the windows allow, and that have yet to leave, now open no strands and stop the dealing. Uploads may still stand somewhat longer than before.

| After the warm-up, ms | Median | The worst small request | An upload's longest silence |
|---|---|---|---|
| One connection | 45, 48 | 81, 86 | 414, 312 |
| Strands for any wait | 113, 155 | 254, 290 | 512, 745 |
| None for the machine's own card | 49, 53, 50 | 85, 127, 100 | 597, 322, 509 |

## In a lab

The mean load's bytes over 600 connections, with nodes 2 ms apart, on four cores of a busy machine. Each cell is one run of 10 s and a crash, with three strands. Losses strike segments of up to 64 KiB.

| Paths | | MB/s in, of 16 | Median, ms | Worst pause, ms: no fault; the crash |
|---|---|--:|--:|---|
| Each connection is policed to 14 MB/s | Before | 6 | 79 | 2,035, with six hand-overs; 1,417 |
| | After | 16 | 12 | 205; 67 |
| 1% loss | Before | 16 | 33 | 422; 353 |
| | After | 16 | 9 | 51; 70 |
| 3% loss, and resends after 200 ms as on Linux 6.1 | Before | 6 | 131 | 1,749; 1,833 |
| | Strands, but no second copies | 12 | 176 | 994; 1,524 |
| | After | 14 | 47 | 689; 669 |

## On separate machines

**The change by itself.** Four sets ran one program, which still lacked the rule for a full card, with the change switched on, off, off and on, with `--seconds 20 --crashes 1 --patience 17`. Every run verified all 9,400 connections. The bare server runs for 10 s, and only on the first machine.

| Worst pause, ms: bare; ours | Off | On |
|---|---|---|
| Set 1, with a narrow path between the two survivors | 41; 2,520 and 225; 2,459 | 316; 745 and 251; 528 |
| Set 2, with good paths | 81; 282 and 218; 217 | 307; 175 and 229; 145 |
| Set 3, whose client's path carried about 120 of the 127 MB/s | 15,303; 3,468 and 5,122; 5,561 | 8,504; 3,431 and 3,804; 4,034 |
| Set 4, the same until the crash | 16,507; 4,083 and 7,619; 4,206 | 7,427; 4,666 and 8,555; 3,252 |

Three earlier sets ran the design with only three strands, beside dc86395c. It paused for 341 and 1,449 ms against 507 and 739; for 296 and 1,374 against 1,818 and 3,571; and for 3,802 and 5,062 against 3,509 and 1,541.
The 1,449 and the 1,374 had four connections in one lane. In the third set, some paths were too narrow for the load, and the primaries differed from run to run.

**Through three crashes.** Four new sets ran 6bed1727 and dc86395c in turns, with `--seconds 15 --crashes 3 --down 8 --patience 40 --settle 25`. The newer program also has the changes to disks and rejoins. Every run verified all 9,400 connections.

| Worst pause, ms: bare; ours | dc86395c | 6bed1727 |
|---|---|---|
| Set 1, where some paths to the client barely carried the load | 1,412; 2,256 and 720; 2,687 | 1,535; 2,365 and 887; 1,143 |
| Set 2, where they did not | 1,764; 4,548 and 1,566; 3,211 | 7,117; 3,602 and 1,740; 3,381 |
| Set 3, where they did | 292; 1,873 and 287; 1,223 | 63; 726 and 37; 406 |
| Set 4, where the third machine's did not | 286; 3,753 and 42; 1,939 | 239; **8,896** and 222; **9,706** |
| Set 4, until that machine led in the newer program's runs | | 205 and 320 |
| The worst small request of all sets | 857 | 675 |
| The successor served after, in 24 crashes | 34 to 692, and eight times over 450 | 30 to 109 |
| Hand-overs for a path | 3 | 0, but one false suspicion |

**The target of 1.5 times the bare server's worst pause was met in two of these eight runs,** against none before. The 726 ms came before any fault. No node logged a pause that long, and we cannot explain it.

## What stands in the way

**A path that is narrower than the load.** Some pairs carry about 120 MB/s over any number of connections, and the replies are 127. Where the bare server had such a path, it paused for 1.6 to 16.5 s.
But it runs only on the first machine, while our primary visits all three. In set 4 it never met that path.

**There the worst upload can now wait longer than before.** With one connection, set 4's third machine took in 37 MB/s, and uploads waited 3.8 s. With strands it took in about 60, and the unluckiest waited 9.7 s.
Its queue had made the path look [long](../src/log/README.md#long-paths), so it had 32 connections, which resent 350 segments a second. The slowest uploaders that we sampled kept advancing, but they saw round trips of 200 to 330 ms over a path of 37,
and their BBR sank as low as 0.1 MB/s. Other such paths, with half as many resends, gave 3 to 4 s with either program. We have not traced those round trips. Two cures are unbuilt:

- An acknowledgment waits for its connection's turn when that connection has bulk to send. It could go with the small flows.
- A link could tell a queue of its own making from a long path, and stay at eight connections. The hard part is a path that really becomes long under load, which needs all 32 at once.

A lab did not repeat the 9.7 s, but it shows what the second cure would gain. The path to the gateway carried 41 of the 42 MB/s of replies, behind a queue of 32 ms. Each row is two runs of 18 s, in turns, on a busy machine.

| ms | Median | The worst small request | The worst of all |
|---|---|---|---|
| dc86395c | 106, 133 | 257, 366 | 1,949, 2,173 |
| With strands for narrow paths | 103, 105 | 306, 296 | 1,451, 1,465 |
| The same, patched so that no path counts as long | 45, 48 | 162, 173 | 1,305, 1,185 |

**A bare server that never waits.** On good paths its worst pause in 10 s is anywhere from 30 to 320 ms, by whether a segment was lost. A crash alone costs us 30 to 110.

## What it costs

dc86395c and 6bed1727 ran three times each, in turns, on otherwise idle machines of eight cores: two for each row, and one for the last.

| | Before | After |
|---|---|---|
| The mean load in a lab: cores of the gateway; of the primary's node | 0.27 to 0.35; 0.62 to 0.84 | 0.29 to 0.35; 0.65 to 0.84 |
| The same just after 0.3 s of loss, which opens seven strands | 0.29 to 0.35; 0.61 to 0.74 | 0.31 to 0.39; 0.62 to 0.81 |
| `gateway-bench` with 127 busy groups, packets/s | 380,000 to 470,000 | 417,000 to 464,000 |
| With 128 idle groups, cores | 0.18 to 0.25 | 0.17 to 0.25 |
| `link-bench --directions 1`, MB/s | 3,883 to 4,681 | 3,790 to 4,685 |

So a wide path costs nothing that we could measure, and a narrow one costs the gateway about 8% for a minute. We did not measure a gateway whose 128 links are all narrow.
On a path that stays full, second copies were about 3% of the bytes, as estimated from the sockets' counts.

## The fleet's pool

**The question.** [The fleet's last run](whole-fleet-placed.md) had a pause of 6.6 s that was ours, and 71 unprovoked changes of primary. Does one pool, under the same seven faults, still have a pause of 1 s that is ours, and why do its primaries change?
The smallest cluster that has such a pool's load is nine replica machines and four client machines.

```sh
bench/fleet run --replicas R1 ... R9 --clients C1 ... C4 --groups 9 --skew 0.45 --seconds 280 \
    --replace-after 30 --settle 40 --faults primary quarter gateway tenth third machine zone --state DIR --out LOGS
```

It ran once, with 6bed1727, at 150 MB/s in and 237 out. All 28,124 connections were verified, and **the worst pause was 447 ms.** Requests took 5 ms at the median and 16 at the 99th percentile.

| Fault | Worst pause, ms: during it; afterwards | Failovers |
|---|---|--:|
| A primary's machine crashes | 125; 137 | 1 |
| Three machines crash | 121; 245 | 0 |
| A gateway dies | 336; 139 | 0 |
| Two machines lose 5% of their packets | 120; 151 | 0 |
| A zone is cut off, and rejoins | 447; 215 | 4 |
| A machine dies for good | 212; 124 | 3 |
| A zone and a gateway crash | 354; 132 | 0 |

Four primaries changed unprovoked. Two went home, as designed. The other two, on two machines of one zone, were taken for silent within 21 ms of each other, and their successors served after 30 ms. So they probably shared one short stall of the network.
The 447 ms came in a group whose two backups both fell silent for a moment, near the end of the cut.

**These machines were not starved,** and the last run's trouble came with starved ones: here the hypervisor took at most 0.07 cores before the first fault. So this run does not show that the 6.6 s or the 71 changes are cured.
A gateway's count of connections also rose by 31 every few tens of seconds. So short stalls still make a path look long for a while.
