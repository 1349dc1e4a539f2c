# One window

**Problem.** Four mechanisms set the primary's pace, each with its own state and constants: a ration of input, a rest for the best backup, headroom for a laggard, and the spacing of entries.
None of them could keep a small request from waiting behind uploads. The [ration](input-ration.md) only slowed the *reopening* of clients' windows, and the hot load has about 100 MB of them open.
It also never went below 32 MiB/s, and nothing told the operator which of the four was at work.

**Method.** `bench/table` gained rows with a modelled disk for each replica, whose reads and writes share one bandwidth, and with cards that `tc` limits. `simulate flood` does the same without a clock.

## Where can bulk wait?

A window cannot be taken back, so what it lets in must queue somewhere that small requests can pass.

| Option | Verdict |
|---|---|
| In the gateway, by credit on the link | Not built. Its table of flows has 4,096 places, so at the hot load about one light client in 25 would share a place with a busy uploader, and wait with it. Older gateways would not do it |
| Drop bulk in the primary | Not built. Each drop costs a client a timeout, and then a longer one |
| Smaller windows all the time | Not built. Their floors alone are 36 MB at the hot load, and a far client needs them |
| **In the primary's TCP, between the segment and the log** | Chosen. It knows each connection exactly, and a waiting segment's acknowledgment of our output counts at once. The copy is made only for what waits |

The queue is in the order of arrival. Serving connections in rotation would be fairer in a flood's first second, but a gateway keeps everything from its oldest unsettled packet on.
The busiest uploader's 480 KB would take eight rotations, or 1.7 s, which is 136 MB of a gateway's 64. And after a failover the order of arrival gives the shortest worst pause.

Fairness comes from the windows instead. Flows that have equal windows and share one queue get equal rates, so the ration's line, its credit and its rate are gone.
Equal shares cost the busiest clients most, so they begin only once the queue is 100 ms old.

## How large is the window?

The design review had hoped that a window would need no estimate. It needs one: a bound in bytes is a bound in time only for a known speed. A bound on the oldest entry's age would let a whole queue in before the first byte was late.

| Rule | Result |
|---|---|
| What was just committed in 25 ms and 1.5 latencies, with a floor that grows with the distance | On a link of 10 MB/s the queue itself passed for distance. The window stayed at 4 MB, and commits took up to 380 ms |
| No such floor. It shrinks only for a late commit, and otherwise returns to 8 MiB | 0.5 to 1.7 MB on that link. But a simulated flood's first burst then held small requests for up to 200 ms, against 90 |
| The same, returning to 2 MiB and 100 KB for each ms of latency. A late commit halves it, down to 512 KiB | Small requests waited up to 110 ms. But a path that is late by itself then costs throughput: see below |
| **35 ms in place of 25, and a late commit takes a quarter, down to 2 MiB** | Chosen. Still 110 ms. A new primary begins with 8 MiB |

A window that goes by delay gives way to whoever else causes that delay, as TCP Vegas does. Too small a window costs uploads seconds, and too large a one costs small requests tens of milliseconds, so we err upwards.
We drew the delay to both backups anew, between 2 and 35 ms, several times a second, under two fifths of the hot load (62 MB/s). These are single runs on four cores of a busy machine:

| | MB/s in | p50, ms | Worst small request; worst of all, ms |
|---|--:|--:|---|
| The ration | 27 | 290 | 1,127; 3,570 |
| Halving, down to 512 KiB | 32 | 215 | 785; 2,592 |
| As chosen | 59 | 69 | 203; 1,149 |

## The backlogs of work

The rest for the best backup and the headroom for a laggard were one thing, and are now one state machine for each backup, `Chase`. It has no trials, no excused lag and no memory of earlier help.
The same tests hold for it, with the same limits.

We first meant to shrink a joiner's bound by a quarter of the primary's pace, to get a predictable rejoin. On paper that overloads any server that is over 80% busy, so the bound shrinks by a 32nd.
A rest in proportion to the excess settled 15 ms above the bound, so it begins at a full quarter.

A backup whose *disk or link* is slower than the load is still not waited for. To let it catch up, uploads would have to run below their demand for good, and the busiest would wait for over a second.

## Results

All are single runs, from before the last change of constants. None has been timed in turns.

| The hot load, with no fault | Small requests' worst wait, ms | An upload's longest standstill, ms | Carried, MB/s |
|---|---|---|--:|
| A quarter of it on four busy cores, disks of 1.1 times the input: the ration; the window | 253; 183 | 451; 429 | 24; 24 of 39 |
| The same with cards of half the need | 426; 178 | 830; 949 | 17; 18 of 39 |
| All of it on 32 quiet cores, those disks | 110 | 250 | 128 of 156 |
| All of it, those cards: the first four seconds; afterwards | 766; 46 | 780; 311 | 86 of 156 |

At full size the primary never changed. At a quarter it once did, since a backup with an idle card won the race for the gateway. That verdict is now ignored while commits hold clients back.

**It is not smaller.** Pacing took 420 lines and 14 durations, and now takes about 520 and 9. The queue for bulk is new, and so is naming the tightest backlog.

## Where a failover's time goes

The hot load, on disks of 2.2 times the input and cards of 1.3 times the need, 2 ms apart. A throwaway patch traced the new primary every 8 ms. The worst pause was 193 ms, and a small request's 150.

| From the crash, ms | What happens | What physics needs |
|---|---|---|
| 0 to 42 | Detection and the election | |
| 42 to 68 | The gateway's link, which was idle, gathers speed. No new input arrives. We infer that it carried 4 MB that were in the log already | 6 ms for those |
| 68 to 105 | The idle link to the backup gathers speed, and takes 7 MB | 10 ms |
| 90 to 155 | The backup's disk stores those 7 MB. It gives the log about 190 of its 343 MB/s, and the server's files presumably take the rest | 20 ms, if the log had the disk to itself |
| Until 340 | The backlog drains, at what the disks give beyond 156 MB/s | |

The backup's disk had work all the time, so the window was not the limit. What would help is to keep the two idle links' congestion windows open, and to have the files' writes wait for the log.

In the rejoin that followed, the median request took 55 ms and one uploader 879. We blamed the equal shares, and moved their onset from 100 to 250 ms. At a quarter of the size the worst waits were 1.9 and 1.8 s,
and shares were off for most of them. The checkpoint's writes had left the log less than the load.

## What is left

[Floods](floods.md) and [the failover](failover-at-peak.md) have later work on both.

**Small replies at the start of a flood of the card.** For three seconds the median request takes 150 to 590 ms, though no stage of the log is slow and nothing is dropped. We guessed that connections
which had queued for a small packet sent large ones from that place. Moving them to the bulk queue changed nothing. Two causes remain, neither proved. The gateway's link gets only a third of the card beside the two
backups' links, which small replies nearly fill. And new connections have no price yet, so they waited up to 356 ms for their first turn. The first would need a bound on small replies that wait, as one more backlog of the window.
