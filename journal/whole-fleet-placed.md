# The whole fleet, with placed groups

**The question.** Can 128 groups that place and heal themselves hold 400,000 connections and 2 GB/s through seven faults, with no pause of over 1 s that is ours?
[The last run](whole-fleet.md) had groups that list their replicas, and programs that used a quarter less CPU. It takes 193 machines of eight cores, and there is one try.

Two smaller clusters come first, since a lab can answer neither of their questions.

| Rehearsal | Machines | Question |
|---|---|---|
| Deep | One pool: 9 and 4, of eight cores | Do machines of this size still carry three mean replicas, also once the faults have piled primaries onto one zone? |
| Wide | 129 and 64, of one core, with 2% of the load | Do `init`, `status`, the gateways' search and the timetable work among that many real machines? |

## The rehearsals

Each ran once with the programs of 3406970f, and with `--replace-after 30 --settle 40 --faults primary quarter gateway tenth third machine zone`. Neither had a reset or a wrong byte.

**The deep one** (`--groups 9 --skew 0.45 --seconds 280`) verified 28,124 connections at 149 MB/s in. A replica machine used 3.6 of its eight cores, against 2.9 with 0.5.0, so the machines do carry it.
Two client machines never waited 600 ms. The other two waited for up to 3.9 and 13.4 s.

| Those waits | Cause |
|---|---|
| Up to 12.2 s on one machine, and 3.9 s on the other | The hypervisor took 4 to 5.4 of its cores, and its tunnel fell behind and dropped packets |
| Up to 13.4 s, both times that the standby gateway carried the clients | The machine dropped thousands of packets a second, once with almost nothing stolen. Meanwhile primaries handed over 59 times for their path to it |

The harness had given the standby's links an MTU of 1,500, where the machines have 60,000. Two sets of four machines ran the fault `gateway` for 40 s both ways, in opposite orders.
With 1,500 the client machine sent 2.3 and 2.5 million packets through its tunnel, and with the machine's MTU about 0.55 million. **But the collapse did not recur:** the worst pauses were 353 and 367 ms with 1,500,
and 429 and 919 ms with the larger one, in which runs four cores were stolen. So the MTU is a likely cause that we have not shown. The standby now gets its machine's, since it is meant to be the first gateway's equal.

**The wide one** (`--connections 40000 --intensity 0.2`) showed that the timetable works among 193 machines, and that `init` is slow there: 105 s.
**A wrong guess** was that one core would do for 2% of the load. The tunnel, the sandbox's own agent and the hypervisor took over half of it, so primaries changed over a thousand times, and its pauses say nothing.
The machine with two gateways never finished its check. The other 39,351 connections were verified.

The rehearsals' hosts were busy, and a client machine that loses five cores cannot carry 7,000 connections. So the whole run got 96 client machines in place of 64.
As a control, each machine also sent 20 bare UDP echoes a second to each of three others.

They also showed two faults of the log's wording. A quiet group's backups reported pauses of 100 ms, because they hear of the last commit only with the next heartbeat.
And the newcomer of a repair told the operator to edit files. Both are mended.

## The run

```sh
bench/fleet run --replicas R1 ... R129 --clients C1 ... C96 --groups 128 --pools 16 --skew 0.15 --seconds 300 \
    --replace-after 30 --settle 40 --faults primary quarter gateway tenth third machine zone --state DIR --out LOGS
```

It ran once, with the programs of 3406970f and diod. The 225 virtual AMD EPYC machines had eight cores each and were 2 ms apart, over tunnels that use their own cores.
The hypervisor took 0.65 cores of the median machine, and at some moment four or more of 66 machines.

**It held the load, healed, and lost nothing. It missed the limit of 1 s, and one cause of that was ours.**

| | [Listed groups](whole-fleet.md), 06cec45 | Placed groups, 3406970f |
|---|---|---|
| Replica machines; client machines | 129; 64 | 129; 96 |
| Connections, all verified; resets; wrong bytes | 399,996; 0; 0 | 399,998; 0; 0 |
| Requests/s; MB/s in, out | 774,900; 2,128, 3,366 | 774,800; 2,126, 3,365 |
| The least MB/s in over any 5 s, faults included | 2,122 | 2,110 |
| Latency p50, p99, faults included | 9, 59 ms | 9, 75 ms |
| Provoked failovers: their number, the median pause, the worst | 86, 149, 1,685 | 96, 139, **1,331** |
| The worst of those for a client whose own machine had lost under four cores | | 758 |
| Those under 300 ms | 69 | 81 |
| The worst pause; the worst behind a starved primary | 4,017; 1,685 | **12,443; 6,649** |
| Unprovoked changes of primary | 60 | 71 |
| Cores of the median replica machine: ours and the servers'; all | 1.6; 2.9 | 1.8; 3.3 |
| `init` | 15 s | 46 s |

The three groups of the machine that died for good had new replicas 1 to 3 s after `replace_after`, and those had copied their files 2 to 3 s later. The lost zone moved nothing. `status` found all 128 groups protected at the end.

| Worst pause in ms: during the fault; in the 40 s after it | Failovers | All clients | Without client machines that had lost four cores | Nor primaries' machines that had lost two |
|---|--:|---|---|---|
| Before any fault | | **12,443** | **6,649** | **1,982** |
| The hottest primary's machine crashes | 2 | 1,206; 1,811 | 973; 780 | 584; 392 |
| 33 machines crash | 29 | 1,352; 2,550 | 1,233; 2,550 | 920; 431 |
| A gateway dies | | 1,037; 1,682 | 851; 1,682 | 594; 388 |
| 23 machines lose 5% of their packets | 1 | 2,295; 3,303 | Under 300; 949 | Under 300; 326 |
| A zone's 43 machines are cut off, and rejoin together | 59 | 1,341; 1,478 | 589; 843 | 589; 843 |
| A machine dies for good | 2 | 5,413; 1,562 | 995; 1,177 | 995; 437 |
| A zone and a gateway crash, for 40 s | 3 | 1,844; 1,859 | 1,843; 501 | 579; 501 |

The zone had only three primaries left by then, since a primary goes home no sooner than five minutes after it could.

## Every pause of 300 ms or more

Each generator records each group's longest pause in each second. Of 385,117 such records, 6,704 reached 300 ms, and 1,251 reached 1 s. Each is in the first row that fits it.
The classes are finer than those of `bench/fleet summary`, whose one limit of 2.5 stolen cores left 569 without a cause. They are coincidences, which the logs support.

| What went on | Records | Of 1 s or more | Worst, ms |
|---|--:|--:|--:|
| The client's own machine had lost four cores or more | 5,028 | 825 | 12,443 |
| A provoked failover. In 22, some machine concerned had lost two cores | 23 | | 758 |
| The client's gateway had died | 9 | | 594 |
| **The primary's machine had lost two cores or more** | 1,287 | **407** | **6,649** |
| The client's had lost two to four | 104 | 1 | 1,022 |
| Every live backup's had lost two or more | 58 | | 884 |
| A replica was catching up | 29 | | 843 |
| An unprovoked hand-over | 7 | | 602 |
| One of those machines had lost one to two cores. The 18 are the next section's fault too | 128 | 18 | 1,982 |
| None of those, so we cannot explain them | 31 | | 491 |

**The starved clients are not ours.** Four machines have 748 of those 825. Their bare echoes took up to 755 ms, against 6 for the median machine, and the same groups' other clients went on.
Their gateways gave up their clients, but a gateway on the client's own machine has nobody to give them to. Of the 96 client machines, 67 never waited 1 s.

## The pauses that were ours

Two primaries' machines have 388 of the other 426 records of 1 s. The hypervisor took two to four cores of each, for up to a minute at a time. Bare echoes then took 20 to 55 ms, and commits 100 to 300.
Small requests mostly waited under 250 ms, but the uploaders of every client machine waited 2 to 6.6 s.

| Guess | Evidence | Verdict |
|---|---|---|
| The primary rests for a backup that lags | `status` said so of the first group. But the second had no such backup | Not the common cause |
| **The window has shrunk** | Eight calls of `status` gave 1,022 windows. Only two were under 2 MiB, at 541 and 1,440 KiB, and they were those of the second machine's two groups, which were pausing just then. At 130 ms a commit, 541 KiB carry 4 MB/s of the 15 that were offered | [A bug](bugs/late-commits-shrank-the-window.md), fixed after the run |
| The primary should have handed over, as 35 others did | A queue on its paths [no longer counts](floods.md#needless-hand-overs) while it repairs a peer or fills a gateway's link, as these probably did. In a lab, a primary whose card was cut to 55 to 90% of its need did hand over within 3 s, three times of three | Possible, and not shown. We left the rule |

The fleet has not run with the fix. [Four machines have](hot-load-on-separate-machines.md#the-windows-floor).

## Every change of primary

| Cause | Changes | What went with them |
|---|--:|---|
| A fault | 96 | The successor served after 85 ms at the median, and 284 at most |
| Its machine is slow | 35 | 32 of those machines had lost 3.2 cores or more, and the others 0.4 to 2.3 |
| The group belongs on another machine | 14 | As designed. They cost at most 146 ms |
| It lost its path to a gateway, or that was lossy | 16 | In 15, a client machine of the group had lost 4.6 cores or more. So a sick gateway still moves primaries, to no purpose |
| It fell silent | 3 | Their machines had lost 0.2, 1.7 and 3.7 cores. They cost 92, 127 and 549 ms |
| The group had no primary | 3 | Untraced. Two came in their group's first 20 s, and they cost at most 293 ms |

## The simulated year

`machine_test --gtest_filter='Year.*'` on 3406970f gave what [it first did](healing.md#which-machine): 1,209 seats were lost, and each moved once, within its zone. The longest wait was 10 minutes, and no machine ended with more than five replicas.
