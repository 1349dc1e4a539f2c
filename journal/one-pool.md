# One pool on separate machines

**The question.** The fleet is to run as 16 pools, with three groups on every three machines. Can one such pool carry its share
(25,000 connections, 128 MB/s in), and keep every pause under 1.5 s through all five faults? And how large must its machines be?
One machine cannot say: eight mean groups take all its cores, its network has no limit, and no machine there fills up when it inherits
a second primary. The smallest cluster that answers it is the pool itself: nine replica machines and four client machines.

Each column is one `bench/fleet run --groups 8`, on fresh virtual machines of eight cores. Their network is a tunnel in user space, which carried 200 MB/s
between two machines and 350 from one to four. All three runs verified 25,000 connections, with no reset and no wrong byte. Pauses are in ms, during a fault and then after it.

| | First | Second | Third |
|---|---|---|---|
| The hottest group, against the mean | 1.73 | 1.73 | 1.51 |
| Seconds before the first fault | 56 | 320 | 323 |
| MB/s in, out | 133, 210 | 127, 202 | 133, 210 |
| Latency p50, p99, faults included | 17, 385 | 11, 1,425 | 7, 40 |
| Worst pause before any fault | 1,461 | **32,644** | Under 300 |
| One primary crashes | 226; 451 | **21,602**, left over from before | 124; 369 |
| A quarter of them | **1,526; 3,739** | 153; 231 | 178; 227 |
| A gateway dies | **5,604; 26,769** | 449; 178 | 386; 154 |
| Two machines lose 5% of their packets | **29,346**; 422 | 135; 173 | 315; 559 |
| A third are cut off, and rejoin | 251; 467 | 208; 240 | 268; 211 |
| Unprovoked changes of primary | **9** | **98** | **2** |

Only in the second did that third hold primaries, since the crashes had emptied it. The script now strikes another third.

## The first: two starved machines in one trio

The hypervisor took three to four cores from two machines throughout. They shared three groups, so every commit of those needed one of them. The other five groups
never paused for over 452 ms. After the trio's sound machine had crashed, the two could not carry the load, and uploads waited for up to 5.6 s.

The 29 s were ours. One gateway's link stood still for a moment, and 47 connections then had their
[output sent through gateways that could not reach them](bugs/slow-gateway-sends-output-astray.md).

## The second: a starved gateway

**Wrong guess:** that ten seconds of spinning would find such machines beforehand. It showed at most 3% stolen on any, and one that had shown 1% then lost two cores from the start.
The hottest group's primary was on it, and paused for up to 1,213 ms. In the first run that primary's process had taken a whole core.

After 220 s a client machine lost five cores for 100 s. It carried 63 MB/s of its 110, and dropped thousands of packets a second. No gateway elsewhere could
have helped its clients. But it also [kept every primary moving](bugs/sick-gateway-keeps-primaries-moving.md), which was ours.

## The third

We ran 20 s of the real load on sixteen machines, and left out the three that lost most CPU. We also cooled the hottest group. These are all its pauses of 300 ms or more:

| Pause | Cause |
|---|---|
| 319 to 386 ms in every group, as the gateway died | Only that machine's clients. They and the primaries resend by their timers, and three of the four stand-ins had no path to them |
| 369 ms, one group and one client machine | That machine lost 3.4 cores, while the crashed replicas' machine took 370 MB/s to catch up |
| 315, 542 and 559 ms, in two groups | Their primaries' machine lost 3.3 to 3.7 cores. One of them handed over for that |

The other unprovoked hand-over was also from a slow machine, which lost 5.6 cores as the load began. The three crashes' successors served after 83 to 88 ms.

A machine with one primary and two backups used 1.7 cores for them, and 3.1 with its tunnel. A gateway with two mean groups' worth used 0.8.

**The answer.** A pool of this shape carries its share and survives all five faults, on machines that get their CPUs. What bounds the hottest group here is its primary's
processor, before the network. Every one of the three clusters had machines that were starved at times, so among 193 some will be.
