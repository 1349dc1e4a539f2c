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

**A wrong guess** was that the gateway's link was the only trouble. In three of the first four sets, the links between replicas were at least as narrow. Small requests that wait behind bulk were not the cause: the worst waits were uploaders', for want of throughput.

## Options

| Option | Verdict |
|---|---|
| A connection for each hash of flows, with no order between them | A loss would hold up only some clients. But stamps, settling and the fence rest on the link's order, and the log is one stream, so it would not help the replicas' links. Not built |
| The strands that a high rate opens, in strict turns | The slowest connection would set the pace of all. Not built |
| Strands on every link, always | A fleet's gateway would hold 2,700 more connections, and a lone packet's loss is found only by a timer. Not built |
| Backing off when the round trip grows | The live links would yield to a checkpoint's copy, which backs off only at a loss. Not built |
| **Strands on demand, each given what it can send at once, with a second copy of what is stuck** | Chosen. Long paths already had the numbered parts, and the link's order is unchanged, so no model changes |

The first design opened three strands. On separate machines all four connections met in one lane several times, and such a link stayed at 67 MB/s. So a wait of 200 ms now opens four more.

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

Four sets ran one program with the change switched on, off, off and on, with `--seconds 20 --crashes 1 --patience 17`. Every run verified all 9,400 connections. The bare server runs for 10 s, and only on the first machine.

| Worst pause, ms: bare; ours | Off | On |
|---|---|---|
| Set 1, with a narrow path between the two survivors | 41; 2,520 and 225; 2,459 | 316; 745 and 251; 528 |
| Set 2, with good paths | 81; 282 and 218; 217 | 307; 175 and 229; 145 |
| Set 3, whose client's path carried about 120 of the 127 MB/s | 15,303; 3,468 and 5,122; 5,561 | 8,504; 3,431 and 3,804; 4,034 |
| Set 4, the same until the crash | 16,507; 4,083 and 7,619; 4,206 | 7,427; 4,666 and 8,555; 3,252 |

Three earlier sets ran the design with only three strands, beside dc86395c. It paused for 341 and 1,449 ms against 507 and 739; for 296 and 1,374 against 1,818 and 3,571; and for 3,802 and 5,062 against 3,509 and 1,541.
The 1,449 and the 1,374 had four connections in one lane. In the third set, some paths were too narrow for the load, and the primaries differed from run to run.
