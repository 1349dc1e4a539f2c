# A primary on a slow machine

**Problem.** On three 4-core machines that two groups shared, diod missed promise 4 three times, each
while one machine led both groups. Service resumed within 0.8 s, but p99 went from 20 ms to between 350
and 2,000 for up to half a minute. That run left no profile. In [the fleet](fleet.md), primaries that
were slow but not silent paused their groups for 2.5 and 6.1 s.

## Looking for it

We rebuilt the layout on four virtual machines of 4 AMD EPYC cores: diod with 3,125 connections, Redis
with 200, and the audit's recorders. Their network runs in tunnels on the same cores, and machines and
runs differ by a factor of two. Each row is one run of 0.2.0 before this change.

| | diod's p99, ms | Worst, ms |
|---|--:|--:|
| The two primaries apart | 17-31 | 84 |
| Both on one machine | 23-96 | 307 |
| The same, with a backup crashed and another wiped | 15-171 | 241 |
| 4,200 connections, and a crash that put both on one machine | 24-64 | 192 |
| Eight busy loops on one machine, and a crash that made it lead both | 240-863 | **2,090** |
| The same loops and crash, but the other machine was elected | 16-302 | 565 |
| A gateway on each machine, and a third more traffic | 516-737 | **2,195** |
| The same, with the primaries apart | 516-688 | **1,815** |

**Wrong guess: two primaries saturate a machine.** The second costs about 0.2 of a core, and a fifth
of the machine stayed idle. Sharing alone never came near the promise. Two other things gave the
audit's symptom, and we cannot say which it met.

- **A machine that is slower than the others.** Its replica's main thread ran for 0.13 s of each second
  and waited 0.7 s for a processor. Clients waited on it for the whole run, beside two healthy backups.
  Failovers put both primaries on one machine, and so also try each machine in turn.
- **A full path.** With gateways beside the replicas, the replies and one copy of the log take the same
  path, from the primary to the active gateway's machine. Between these machines a path carried about
  60 MB/s, and the mean load needs 45. It had 2 MB queued and a round trip of 30 to 40 ms, while the path
  to the other backup had 3 ms. No other primary would do better, so this is not fixed.

With a gateway on every machine, a crash also takes one with it. Each takeover then waits 0.5 to 0.65 s
for [its lease](fence.md), even if it carried nothing. That matches the audit's 0.8 s, so it was probably
this layout.

## What to measure

Spreading primaries by rule would have cost hand-overs for no gain, and cannot see a slow machine. So
each replica measures a delay in any role, and a primary leaves for one whose delay is a third of its own.

| Measure | Result |
|---|---|
| The kernel's run-queue wait; not built | A healthy primary already waited 0.3 to 0.43 s a second, against 0.4 to 0.8 under busy loops. It is also blind to the network. |
| The median of the server's lag and of the queueing to the peers (897ae9b) | It found a throttled primary. Under busy loops it stayed near 5 ms while p99 rose to 311, and acted after 34 s. |
| Their mean, with the loop's own lateness (491b4ba) | It acted in 1.1 to 1.7 s. But at checkpoints in a busy lab it passed 20 ms, and handed over three times without cause in 100 s. A primary that rests for a backup would have too. |
| The same, with lag counted only up to four times the loop's delay, until it nears its limit | A healthy primary has 0.3 to 2 ms, and under 12 in a lab at a load average of 35. |

A path's own length is left out, since a primary may be far from its backups because it is near the clients.

**Circling.** A primary has more to do than a backup, so some loads make every primary look slow. One
that leaves keeps reporting the delay that it had, unless it stays slow as a backup. The simulator found
two ways in which that was forgotten too soon, both from round trips that were still settling. The price:
after two short bursts on two machines, the third has nowhere to go for 40 s to 5 minutes.

**A starved primary could not finish its hand-over.** With a twenty-fifth of a processor it gave up five
times running, with intake stopped, and clients waited 5.0 s. It now resigns after 50 ms.

**A freeze looked like starvation.** One sample stands for all the time since the last, so a replica that
thawed had the worst mean there is. Asked to lead at once, it handed back after 24 ms. A recovery test
showed this once in several runs. A stop of 0.5 s now counts for nothing, nor does the second after it,
while the round trips settle.

**A wavering delay hid itself.** In 100,000 simulated seeds, three slow primaries kept their place for 8 s.
One's mean dipped under 5 ms for a moment, which started its hesitation again; that now takes 3 ms. In the
others, lag was cut to four times a delay that happened to be zero just then. The cap now also follows
that delay's mean. The hesitation later came to [start at 3 ms too](simulator.md#found-under-strain-and-by-the-audit-of-order).

## Result

One machine leads both groups and gets twelve busy loops for 40 s. Another is down from 3 to 13 s.
The gateway is on the clients' machine.

| | The primary leaves after | diod's worst pause, ms |
|---|--:|--:|
| Before | 34 s | 4,748 |
| 491b4ba, which waited for a mean of 30 ms | 1.6 s | 1,512 |
| With 20 ms | 1.3 to 2.0 s | 466, 578 |

In the lab, `python3 -m tests.audit run diod DIR --seed 608 --kinds starve_primary --faults 6 --load 1500`
gave a worst pause of 1,081 ms, and seed 609 gave 923. Before, the first such fault took 6.3 s.

## What is left

- **A slow gateway keeps its place.** When the twelve loops ran beside the active gateway, clients waited
  up to 17 s. Its `/health` still answers.
- With a gateway on each machine and no busy loops, one takeover in 17 left a request waiting 2,858 ms,
  while p99 was 226. We captured packets during twelve of the others, and their worst was 1,055 ms.
- A primary whose links lose packets or are full, without a wavering round trip, is not noticed. Once,
  with no fault injected, the path to the active gateway lost packets for a second or two, and diod's
  replies stalled for 5.8 s. Its control link lived, so the gateway still counted as reached. We infer
  that the data link trickled just enough not to be redialled.
