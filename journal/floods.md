# A flood that fills the primary's card

**Problem.** On cards of half the need, small requests waited up to 1.8 s in the first four seconds of the hot load, and uploads stood as long. [The window](one-window.md#what-is-left) had left two guesses.

**Method.** A throwaway patch printed the primary's queues every 100 ms, at full size. **Both guesses were wrong for most of that time.** No bulk input waited, commits took 20 to 40 ms, and the line of small replies was nearly empty.
Yet only 30 to 100 of the 470 connections with bulk output had any queued, and small replies came at half their rate.

**The cause was in the server.** diod's workers write replies themselves, and block on a full socket. A new connection's buffer was 128 KiB and grew only with what had passed, while a client may ask for 480 KB at once.
A few dozen blocked workers stopped everybody, until the buffers had grown.

| Change | Gain by itself, in single runs |
|---|---|
| **A buffer starts from up to 1 MiB,** while half of the budget is free and the client's window is open | At full size, the seconds with a median over 100 ms fell from four to one. That run also had the smaller window below, which it never reached |
| **A flow keeps the rest of a turn** that its congestion window cut short, as in deficit round robin. A new flow had needed three rotations of 230 ms for its first 60 KB | At a quarter of the size, an upload's longest standstill fell from 804 and 868 ms to 492 and 549 |
| Rounds stretch to eight times the transit while the server idles. New connections are priced at up to 100 times their cost, so their first turns fill a second of rounds | At a quarter of the size, small requests' worst in the second second fell from 200 to 82 ms. At full size the first second was no better, so it was taken back. Commit bac46685 has it |
| **The window shrinks below 2 MiB,** by a 16th for each late commit, down to 512 KiB | In the unit test, a disk of 10 MB/s holds under 1 MiB ahead of a small request, where it held 2.1 MB. Paths whose delay keeps changing were not measured again, and it was [taken back](bugs/late-commits-shrank-the-window.md) for them |

**Cost.** Clients that stop reading with their windows still open use up the budget for output after about 1,300 connections, by calculation, and not 2,000.

## Result

`bench/table --no-bare --warm-up 2 --seconds 4 --stages flood-cards`, three times in turns on 32 virtual AMD cores. The candidate still had the longer rounds.

| ms | d7c6f37a | 0b5522f6 | Target |
|---|---|---|---|
| Small requests' worst wait | 1,596; 1,811; 1,345 | 1,098; 1,231; 1,337 | 150 |
| The same after the first 2 s | 1,596; 1,811; 1,345 | 54; 257; 412 | |
| An upload's longest standstill after those | 1,581; 1,826; 1,330 | 598; 579; 648 | 500 |
| The median request after those | 243; 216; 219 | 23; 25; 32 | |

**The target is still missed in the first two seconds.** In those, 9,400 connections begin work at once. For about 0.7 s their input waits for its first prices, which takes 0.2 to 0.6 s even with no flood.
All that it asks for then comes at once, and we infer that it fills the buffers again. A first price that follows the server's usual one would shorten both, but it would let a new client hold others up for longer than one read.

`flood-disks` met its target at 039f0699, in one run: 133 ms and 282.

## The workers were parked

The inference above was wrong. We traced every call and turn of the primary's server through a flood's first 2 s (6eea1cd4), once [queues corrected their prices](start-of-work.md#the-second-trace).
No input waited over 21 ms for its turn, no write to a socket blocked, and the server idled for half of the time. Yet in 0.6 s diod read 14,300 times and wrote only 3,500.

**790 of its writes to files had parked.** Each wrote 512 bytes into a hole of a sparse document. A hole is never written or loaded, so it was guessed to be cold.
A park lasts until the primary has logged its load, and on full cards a commit took 27 to 50 ms. A few hundred parks a second then take all of diod's workers.

Now a call does not park if its index is warm, and shows that all it lacks is holes. These are quiet runs of `flood-cards` on 32 virtual AMD cores. The first two rows took turns, and so did the last two.

| | Small requests' worst wait, ms | An upload's longest standstill |
|---|---|---|
| dc86395c | 743; 993; 1,498 | 757; 1,173; 1,519 |
| With corrected prices, and in the last two runs the larger buffers below | 440; 443; 461 | 556; 554; 562 |
| **And no parks for holes** | 110; 110 | 677; 699 |
| That, with early buffers that draw on the whole budget for output (9e140d04) | 110; 110 | 726; 688 |

So the larger buffers gained nothing, and were taken out. We had believed in them for one run of 77 ms, in which the clients got a quarter more of the card than two current backups leave them.

**What stands in the way.** An upload stands while the reply to its read-back waits for the card. 470 connections have bulk output then, and share 70 MB/s, so a reply of 61 KB takes 410 ms at the least. We infer that it needs two turns of 48 KiB.
A bulk request that waits behind seven others of its client takes up to 2.2 s. By [Little's law](input-ration.md#what-no-design-can-do) no order of equal shares does better.

## Needless hand-overs

At a quarter of the size, one of three floods moved the primary for "its path to a gateway is lossy or slow". Its link to the gateway had a quarter of the card, so an idle backup won the race.

| Rule | Result |
|---|---|
| Ignore that verdict while commits hold clients back, as before | They did not: the log had all the room that it wanted. It also kept a primary whose card really was narrow |
| Credit the link with the log's bytes if the round trips to both peers show a queue | Two of two floods still moved. A distance is the least of three samples, so a standing queue passes for one |
| **Always credit it with half of all that the primary sends, up to three times its own rate** | None of two, and none of three at full size. A link that stands still gets no credit |

Two more verdicts could blame a machine for our own work. Both had been seen on separate machines, and neither was reproduced here, so these changes rest on reading the code.

- What queues on the paths to both peers no longer makes a machine slow while the primary repairs a peer or fills its link to a gateway.
- While it repairs a peer or writes a checkpoint, its disk is stuck only if it finishes no write for 300 ms. A backlog of that age was enough before.

## What was not removed

Pacing was to take fewer lines than at 7b5bb9a3, where the ration, intake, headroom, pacer, pace, drain and watch on laggards had 642. Their successors have 689.
`LaggardWatch` is 101 of those, and the window has not made it needless. The window does not wait for a backup whose disk or link is slow, so commits can come to depend on one that is far behind.
Skipping every such backlog at once would need no trial, but it would give up the only other copy of the server for backlogs that take 100 ms to send.
