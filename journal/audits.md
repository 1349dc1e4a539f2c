# Auditing from outside

**Problem.** The simulator and the load generator were written beside the code, and share its
assumptions. So eight audits were made by models that had not written the product, the first four from
the documentation alone. Each recorded what clients sent and received while nodes failed, and judged the record.

## The first two audits

They injected 1,212 and 926 faults into one group, and 52 on separate machines, and saw no wrong byte,
reset or stale packet. They found [a server's clock that stood still](wall-clock.md),
[refusals by a healthy group](re-delivery.md) and [pauses of 2 s beside a slow backup](link-congestion.md).
They left out operations, bad disks, a second group, the hot load, clients without timestamps and
half-closed connections. They ignored the background load's verdict, and allowed 30 s for anything
until an outage had been repaired. The third audit began by closing those gaps.

## What the third found

| Fault | How it showed | Outcome |
|---|---|---|
| A slow reader's window update died with a gateway, and our probe had backed off | 3.4 s, in the *second* group, by chance | Probes stay 0.5 s apart |
| A transfer waited 15 s for a dead source | Only in the logs | [Fixed](transfer.md) |
| Under the hot load a transfer chased its source's checkpoints until the disk was full | A replica that never became ready | [Fixed](transfer.md) |
| A gateway hung in a handshake with a rebooted backup, which `status` called protected | 2.8 s after overlapping faults; then 5.0 s when aimed at | [Fixed](link-congestion.md), with a second cause behind it |
| After a timeout that was undone, a reply's lost tail waited for the next timeout | 1.66 s, once | Fixed in e461242 |
| A gateway that was cut off with one backup refused clients as it returned | Two refusals, in the tutorial's layout on separate machines | [Fixed](re-delivery.md) |
| The primary handed over to a dead backup, whose last report still counted a dead gateway | 1.53 s, in the same layout | Fixed in 063fd94 |
| After an outage under the hot load, the backlog drove diod to the default `memory_limit` | diod closed 810 connections, with acknowledged requests unanswered | The default now follows the machines' memory, and [leaves out what is untouched](memory-after-bursts.md#leaving-out-what-is-untouched) |

No run showed a wrong byte or a packet from an old primary. The last row is the only loss. Five of
the eight needed a gateway to fail or lose a link, and two needed it to share a machine with a backup,
which the lab had never tried though the tutorial recommends it. Two builds were called final
before a run found one more fault in each.

## Where the audit itself was wrong

- **Four attempts to reproduce the hung handshake passed.** Flapping a backup missed the moment.
  Hanging it stuck its peers' links as well, and then both gateways', so it was honestly not ready. It
  took exactly one gateway.
- **An outage's table entry showed 15 s** while clients flowed: any short wait counted from the return.
  An outage now ends once all are served. That also holds later waits to 1.5 s, which four runs then missed.
- **The check of refusals changed three times.** It was tightened from 2.14 s and 1.5 s each to 1.5 s and
  0.2 s. When quiet gateways were made to dial first, it became 0.5 s each and 0.1 s for most. Then it
  failed seed 521, where the survivor of a second crash had become primary, and the fault was labelled as
  leaving none. The gateway had refused 1.48 s after that primary stepped down. With the label
  corrected the same record passes; the run is listed as failed.
- **One new fault took away the only route**, and so measured its own 7 s.
- **The hand-over to a dead backup passes the audit in the lab**, at 1.2 s. Only the logs show it: 9
  times in 10 before the fix, and never after.

## Every run of the third audit

The lab's machine was shared, at load averages of 20 to 150. A pause is the longest with a majority.
One of about 1,030 ms is a SYN that was lost with a gateway. "All" is every kind that existed then, with
plain clients and a second group.

| Build | Server, seed | Faults | Worst, ms | Verdict |
|---|---|---|--:|---|
| e2e4a46 | diod 201 | 15 new kinds | 702 | Held |
| | Redis 202 | 53, all | 3,397 | **4**: the window probe |
| | diod 203 | 12 gateway crashes | 1,617 | **4**: the same |
| cfc109e | diod 205 | 48 of disks and overlaps | 2,831 | **4**: the handshake |
| | diod 206, hot | 1 | 6,528 | **4**, and no recovery: the transfer |
| 9cec917 | diod 203 | 12 gateway crashes | 1,055 | Held |
| | diod 207, 208, 209, 209 | 51 attempts at the handshake | 264 | Held |
| | diod 209 | 6 | 5,039 | **4**: the handshake |
| ac0e02f | Redis 210 | 24 outages | 35 | Held |
| | diod 13 | 30 with a far backup | 773 | Held |
| | diod 211, hot, 16 CPUs | 5 | 1,236 | Held |
| 8d1456c | diod 212 | 55, all | 3,155 | **4**: the recorder itself stood still for 3 s; and the lost tail |
| | Redis 213, twice | 16 returns of a gateway | 710 | **4**: refusals |
| | Separate machines, 301 and 302 | 10 | 351 | Held |
| | The tutorial's layout, 303 | 5 | 1,040 | **4**: refusals |
| ace9c3a | diod 214, Redis 215 | 60 of disks and outages | 190 | Held |
| 5445768 | diod 501 | 112, all | 1,681 | **4**: the lab took 0.59 s to withdraw a gateway, and a client backed off |
| | Redis 502 | 112, all | 1,190 | Held |
| | Separate machines, 401 and 402 | 15 | 1,615 | **4**: see below |
| e461242 | diod 511 | 112, all | 1,046 | Held |
| | Redis 512 | 112, all | 1,698 | **4**: a client without timestamps kept a 1.7 s timer from the last outage |
| | Separate machines, 403 and 404 | 15 | 1,064 | Held |
| | The tutorial's layout, 405 | 6 | 1,533 | **4**: the dead backup |
| | diod 514 | 14 of a gateway and a backup | 6,991 | **4**: the fault's own mistake |
| | diod 515, 516 | 24 of the same | 1,212 | Held |
| 063fd94 | diod 521 | 57, all | 1,036 | **5**: the wrong label |
| | Redis 522 | 57, all | 1,035 | Held |
| | diod 523, 3,125 connections | 57 | 1,031 | Held |
| | diod 13, and 516 | 30, and 10 | 691, 1,021 | Held |
| | diod 524, hot, 12 CPUs | 6 | 7,391 | **1, 2, 4**: the memory limit, and overload |
| | diod 525, hot, 12 CPUs | 2 of all three; stopped early | | **2**: 1,954 connections lost |
| ad1e4c9 | diod 524, hot, 12 CPUs | 3 of 6 | 4,758 | **4**: overload; a switchover gave up, which ended the run |
| | diod 525, hot, 12 CPUs | 2 of all three | 2,112 | **4**: overload; nothing lost |
| | diod 531, Redis 532 | 57 each, all | 1,170, 1,227 | Held |
| | diod 13 | 30 with a far backup | 752 | Held |
| | diod 533, 3,125 connections | 57 | 1,884 | **4**: see below |
| | Separate machines, 406 and 407 | 14 | 2,866 | **4** for diod: see below |
| | The tutorial's layout, 408 | 6 | 1,047 | Held |

**Not fully explained.** On separate machines, which two groups shared, diod missed promise 4 in two runs of
the same plan and kept it in one, with no change between them that bears on it. Service resumed within
0.8 s, but the slowest requests then took 1 to 3 s, for up to half a minute. In the last run that began
whenever one 4-core machine became the primary of both groups, and diod's p99 went from 20 ms to between 350
and 2,000. That points to saturation, but we took no profile then. Nothing spreads primaries over machines.

In seed 533 a request went into a gateway in the 54 ms between its freezing and the change of route, and
was answered the moment that the gateway woke. So its client had got no resend through in 1.9 s. An outage
had ended 5 s before, which would explain a long timer, but the background load's packets are not captured.

## The fourth audit

It began with what the third had left out: changes of gateways, groups and builds, `restart` and `trust`,
a starved primary, floods, faults straight after an outage, and a server with many processes. A seed
shuffles the list of kinds, so the new ones went into sets of their own.

| Fault | How it showed | Outcome |
|---|---|---|
| A flood that repeated its SYNs filled the places for known addresses | Connects of 2 to 5 s | [Fixed](syn-floods.md) |
| After an outage, clients' timers were seconds long | 1.96 s when a gateway then died. This was seed 533's miss | Fixed in 7218baa for clients with timestamps |
| The same for a quiet client without timestamps | 8.5 s | [Not fixed](client-timers.md) |
| A starved primary kept its place | 6.3 s | [Fixed](slow-machines.md) |

Its own mistakes:

- **`trust` had nothing to do.** With the gateways still running, one current disk and two empty ones
  are a majority. The fault now restarts a gateway too, and the first form is a kind of its own.
- **The longest pause left out** waits that came after an outage but before the next fault. They failed
  the audit all the same.
- **A window "moved back"** in an acknowledgment that followed the reset from `trust`.

These runs shared 20 CPUs with other work, at load averages of 25 to 70.

| Build | Server, seed | Faults | Worst, ms | Verdict |
|---|---|---|--:|---|
| 0001a31 | diod 601 | 7 of the second set | 2,058 | **4**: the flood. **5**, **6**: the mistake with `trust` |
| | PostgreSQL 602 | 1 restart | 476 | Stopped: a switchover was refused just after `status` said "protected" |
| | diod 603 | 12 of the second set | 5,128 | **4**: the flood. Two new kinds mishandled the neighbour |
| | PostgreSQL 602, diod 604 | 5 and 8, ending | 496, 793 | **Window**: the mistake above |
| | Redis 605 | 13 of the second set | 5,108 | **4**: the flood |
| | PostgreSQL 606 | 20 | 554 | Held |
| | diod 607 | 10 after outages | 1,955 | **4**: clients' timers |
| 575bac7 | diod 603 | 4 floods | 244 | Held |
| | diod 608 | 6 of a starved primary | 6,336 | **4** |
| | PostgreSQL 609, diod 609 | 2 upgrades each, after a start that lacked the other build | 1,035, 1,031 | Held |
| 2830986 | diod 610 | 14, the second set | 1,177 | Held |
| | Redis 611 | 18 after outages | 8,532 | **4**: clients without timestamps |
| | diod 612 | 57, all | 1,035 | Held |
| | PostgreSQL 613 | 16 of disks and overlaps | 292 | Held |

## The fifth audit

It read the newest code and aimed a third set of faults at it: the queue in the log, a starved primary's
resignation, the log's scrub and the probes after a stall. No run in the lab showed a wrong byte, a reset or a
stale packet.

| Fault | How it showed | Outcome |
|---|---|---|
| `status` advised `trust` for a backup that was only 100 ms away | In 5 polls of 58, while we looked into the next row | Fixed in 6d3192d |
| Under the hot load, a crash just after a backup's delay leapt to 100 ms | 1.6 to 1.7 s | Not fixed. See below |
| A switchover's successor passed the lead on | The command failed after 10 s | Fixed in 43d2da3 |
| Under the hot load, a replica that returned after an outage did not catch up | 16 s behind after a minute, and three copies of a checkpoint | Fixed in b86d0cc. Each restore took 8 to 14 s to fill huge pages. We had first blamed a full server |
| Quiet clients without timestamps | 7.9, 9.0 and 11.4 s | Not fixed. See below |
| All three froze for 0.87 s, and a gateway died 0.28 s later | One wait of 1.64 s that spanned both | Not fixed. A stall under a second draws no probe; we kept no packets to confirm that cause |

**The far backup.** For a second or two its link does not carry the load, and the next primary's first
commit waits for the backlog. We repeated the fault four times while polling `status`. The two crashes
that came while it said "degraded" took 1.6 s, and the two under "protected" took 1.1 and 1.2 s. The
audit itself does not ask, so its runs are listed as missed.

**Clients without timestamps** keep more than a backoff. In seed 611 the wait of 7.9 s followed an outage of
one second, and an exchange of 1 ms. Two earlier outages had each held up a request for less than the client's
timer, so it never resent them, and took 3.7 and 2.6 s for round trips. In all three waits the client's first
resend was answered in about a millisecond.

**A changed test.** 94f4c7c made the test of a flipped bit in a cold file wait for the first scrub. We forced
the race by reading 20 s after the flip. In the old form the scrub mended the block and the client got the
right bytes, but the log lacked what the test looked for. In the new form the server met the block, and
the same assertions held. So the old test was wrong, and the new one is as strict.

Its own mistakes, both mended in 8b68515:

- **It compared the server's clock across a restart,** which resets a clock that two machines had put 30 days
  ahead. It now skips only readings that may come from different servers. A model that had not written
  that change checked it.
- **It stopped** when one of PostgreSQL's processes ended just before it was signalled.

The lab had 8 to 16 CPUs, at load averages of 4 to 81. The rows that
[the summary](#its-runs-in-the-lab) lists have their commands there.

| Build | Server, seed | Faults | Worst, ms | Verdict |
|---|---|---|--:|---|
| f762d35 | diod 701, Redis 702 | 18 each, the third set | 553, 530 | Held |
| | diod 703, hot | 8 of backlogs and starvation | 1,194 | Held |
| | PostgreSQL 704 | 13, third and ending | 796 | Held |
| | diod 705 | 15 of the second set | 1,029 | Held |
| | diod 706, 708 | 4 and 2 of rotten logs | 27, 23 | Held |
| | Redis 707, hot | 10 | 1,031 | Held |
| | diod 709, hot | 12 | 1,598 | **4**: the far backup |
| | diod 710, hot | 4 of the same, with polling | 1,622 | **4**: the same |
| | Redis 711 | 57 | 1,042 | Held |
| | diod 712 | 30, second and third | 1,217 | Held |
| | diod 713 | 12 of a starved primary | 1,116 | Held |
| | Redis 714 | 14 after outages | 1,030 | Held |
| | diod 715, 3,125 connections | 16 gateways lost after a short stall; not in any set | 1,641 | **4**: the freeze |
| 43d2da3 | diod 524, hot, 12 CPUs, beside a build | 6 | 1,620 | **4**: see [overload](overload.md) |
| | The same with `--capture-load`, and no build | 6 | 651 | Held |
| aea128c | diod 524 and 525, hot, 12 CPUs | 6 and 2 | 767, 570 | Held |
| | diod 533, 3,125 connections | 57 | 1,032 | Held |
| | diod 608 | 6 of a starved primary | 933 | Held |
| | Redis 611 | 18 after outages | 11,351 | **4**: clients without timestamps |
| | diod 721, Redis 722 | 57 each, all | 1,033, 1,046 | Held |
| | PostgreSQL 723 | 61, first and ending | 1,030 | **Clock**: the mistake above. The same record now passes |
| | diod 724, Redis 725 | 23 each, second and third | 1,055, 1,033 | Held |
| | diod 726 | 8, ending | Under 20 | Held |
| | PostgreSQL 727 | 14 of 23, second and third | 1,024 | **Stopped**: the mistake above |
| | The same, with that mended | 23 | 1,031 | Held |
| | diod 728, 3,125 connections | 9, the third set | 1,139 | Held |
| | diod 709, hot | 12 | 1,677 | **4**: the far backup |
| | diod 729, hot | 3 of 10 | 1,270 | **6**: clients resumed, but the third replica did not catch up |
| | The same, twice, to find the cause | 3 | Up to 1,656 | **6**: the same both times. **4** in one, beside the simulator |
| | The same, with the fix | 3 | 1,248 | Held |
| b86d0cc | diod 729, hot | 10 | 1,132 | Held |
| | diod 524 and 525, hot, 12 CPUs | 6 and 2 | 1,049, 788 | Held |
| | diod 533, 3,125 connections | 57 | 1,033 | Held |
| | diod 721, Redis 722 | 57 each, all | 1,056, 1,115 | Held |
| | PostgreSQL 723 | 61, first and ending | 1,025 | Held |
| | diod 724 | 23, second and third | 1,038 | Held |
| | Redis 725 | 23, second and third | 3,554 | **4**: clients without timestamps |
| | diod 726 | 8, ending | 47 | Held |
| | diod 13, Redis 611 | 23 of 30, and 12 of 18 | | Stopped for lack of time, and not judged |

### On separate machines

Layout A is two groups, with the gateway on the clients' machine. B has gateways and keepalived on the replicas'
machines instead, and was probably the layout of the 2,866 ms. T is the tutorial's. "The split" is the fault that cuts one machine from the other
two but not from the clients, so that VRRP elects two masters. Pairs are diod; Redis.

| Build | Layout, seeds | Faults | Worst, ms | Verdict |
|---|---|---|--:|---|
| f762d35 | A 701, 702 | 14 | 631; 259 | Held |
| | B 703, 704 | 14 | 9,728; 7,997 | **4**: the split; a thawed gateway refused a client of each group; 5.8 s for diod with no fault |
| | T 705 | 14 | 7,977 | **4**: the split. Otherwise 1,035 |
| aea128c | A 711, 712 | 14 | 693; 244 | Held |
| | B 713, 714 | 14 | 3,693; 3,395 | **4**: the split, and up to 2,768 elsewhere. **2**: a refused duplicate SYN, which the client ignored. The capture dropped 14 packets |
| | T 715 | 14 | 1,057 | **4**: three refusals in the split |

The 5.8 s: the path from the primary to the active gateway's machine lost packets for a second or two. Redis's primary handed over after
0.7 s. diod's did not, and sent almost no replies until 2 s after the replicas' own link had recovered. We infer a data link that
crawled without falling silent; that is not fixed. The thawed gateway needed 0.55 s to reach the primary, and doubted for 0.3; it now doubts for 0.8.

B got worse between the builds, but also ran on other machines. So both builds then took the first faults of that plan (8 in a set's first
run, which we stopped recording too soon, and 9 in its second; none takes the majority), seeds 713 and 714, in turn on each of three new sets
of four machines. A bare diod and Redis then took the same load over the same VXLAN path for two minutes, with no fault.

| Set, first build | f762d35: worst outside the split; in it, ms | aea128c | Bare diod: p99; worst |
|---|---|---|---|
| 1, f762d35 | 5,239; 4,137 | 8,583; 3,307 | 128; 1,333 |
| 2, aea128c | 1,603; 1,589 | 2,038; 9,237 | 70; 273 |
| 3, f762d35 | 2,069; 9,614 | 1,445; 1,258 and refusals | 4; 304 |

The figures are diod's. All six runs missed promise 4, and kept 1 to 3; one capture dropped 18 packets. The sets differ far more than the builds,
and a bare server nearly misses 1.5 s on the worst, so we blame the path. Three pairs cannot rule out a smaller change between builds.
**Wrong guess: the clients' tunnel device.** It had dropped 14,440 packets in the failed run, but none in the 8,583 ms one. In that one the thawed
gateway also refused again, since it took 0.88 s to reach the primary. One primary in all these runs left a slow machine, while the
hypervisor took a quarter of its processors.

## The sixth audit

It came after the runtime's memory, mappings and checkpoints were rewritten, and added the sets `fourth` and
`fatal`, the server `mapped`, and a search of the replicas' logs for divergences. In 469 faults and 3.6 million
replies it saw no wrong byte, stale packet or divergence, and no runtime died that a fault had not killed.

| Fault | How it showed | Outcome |
|---|---|---|
| `restart` gave up if the primary crashed during its first three questions, as in 0.2.0 | Exit status 1, and no restart | Fixed in a469976 |
| A replay must repeat a spike of memory that was answered | The group stalled for 62 s | Not changed. See below |

**The spike.** A request touched 900 MiB on machines that had just rebooted, and was answered. No checkpoint
followed. The next fault's OOM killer took anything over 500 MiB on all three, and so every replay of that request.
The group stalled, `status` said why, and it served again once the killer had gone. That is
[the case for an operator](../docs/recovery.md#when-no-replica-can-replay-its-log), and not what the fault meant to try, so the audit
now cuts checkpoints after such an answer. The same seed then had the same request answered, and held. A cut
after each spike would narrow this for real servers too.

Its other mistakes:

- **Nothing was fragmented.** The lab replaced our rule on the router, and one on the clients did not clear
  "don't fragment". A count of fragments caught that. The clients now set `ip_no_pmtu_disc`.
- **The command that fills the volume** could not enter pytest's folder as `nobody`, and once had not answered
  at all by the end of a power loss, which stopped the audit.

**Wrong guess:** that PostgreSQL had become slower, since a replica took up to 18 s to be ready again. A visit
cost a backup 20 ms of processor on 0.2.0, and 21 ms now. The replay of ten such visits a second is the wait.

The commands are `python3 -m tests.audit run SERVER DIR --seed SEED` with these options, and "old" is under
`build/tests/old-kernel`. Three ran at a time on 32 shared CPUs, at load averages of 33 to 103. Replies include those
of plain clients and the neighbour. The runs up to seed 807 had 21 kinds in the fourth set, without the OOM killer.
`DEATHS` is the kinds `refuse_memory`, `run_out_of_memory` and `view`, each `_through_crash`, `_through_partition`
and `_through_power_loss`.

| Build | Server, seed | Options | Replies | Worst, ms | Verdict |
|---|---|---|--:|--:|---|
| 1ee4e9a | diod 801 | `--faults 57 --plain-clients --neighbour` | 502,388 | 1,042 | Held |
| | Redis 802, old | `--faults 57 --forking` | 263,569 | 1,034 | Held |
| | PostgreSQL 803 | `--faults 61 --kinds first ending --load 0` | 627,783 | 1,044 | Held |
| 6209ab7 | mapped 804 | `--faults 21 --kinds fourth --load 0` | 8,725 | 83 | **Stopped** at the first: our rule was gone |
| | mapped 804 | The same | 158,960 | 522 | **Records**: nothing fragmented. The rest held |
| | diod 805 | `--faults 21 --kinds fourth` | 87,049 | 524 | The same |
| 85d5da3 | mapped 806, old | `--faults 40 --kinds first fourth ending --load 0` | 282,035 | 1,001 | Held |
| | Redis 807 | `--faults 21 --kinds fourth --load 1000 --plain-clients` | 310,378 | 504 | Held |
| | diod 808 | `--faults 23 --kinds second third --load 1000` | 156,389 | 1,130 | Held |
| cd5ee19 | diod 809 | `--faults 6 --load 0 --kinds fatal` and the three of `run_out_of_memory` | 23,317 | 498 | Held |
| f58269b | Redis 810 | `--faults 23 --kinds second third --forking` | 200,154 | 1,037 | Held |
| | diod 811, old | `--faults 24 --kinds fourth --load 1000` | 99,092 | 646 | Held |
| | PostgreSQL 812 | `--faults 14 --load 0 --kinds third` and `DEATHS` without partitions | 181,656 | 911 | Held |
| 50eea33 | diod 815, old | `--faults 11 --kinds ending fatal --load 0 --plain-clients` | 8,406 | 110 | **Stopped** at the second: `restart` |
| | mapped 816 | `--faults 20 --kinds second third --load 0` | 187,929 | 1,036 | Held |
| eed2673 | diod 817, old | `--faults 20 --load 3125` | 119,542 | 1,045 | Held |
| | diod 818, old | As 815 | 101,496 | 138 | Held |
| a469976 | diod 815, old | As before | 86,493 | 381 | Held |
| | diod 819 | `--faults 24 --kinds fourth` | | | **Stopped** in the first: the command had not answered |
| | diod 819 | The same, with that mended | 104,479 | 522 | Held |
| | mapped 820 | `--faults 9 --load 0 --kinds DEATHS` | 6,958 | 60,508 | **1, 2, 4** at the third: the spike. Clients gave up |
| | mapped 820 | The same, with the cuts | 63,405 | 134 | Held |
| 0.2.0 | Redis 813 | `--faults 1 --kinds fragment_through_crash --load 0` | 57,820 | 60,067 | **2, 4**, as it should be |
| | diod 814 | `--faults 1 --kinds crowd_diod_through_crash --load 0` | 1,258 | 60,528 | **1, 2, 4**, as it should be |

It left out the hot load, separate machines, `understudy upgrade`, the covers, imports, `stop_signal`, the limits'
own errors, and a real Linux 6.1.

### Again, on 1b01cbf

That build has the later fixes to logged deaths and to the repeated SYN-ACK. In 204 faults and 1.5 million replies the
six promises held, but one run found a stale host file. Three ran at a time, beside the tests, at load averages of 29 to 71.

| Server, seed | Options | Replies | Worst, ms | Verdict |
|---|---|--:|--:|---|
| diod 901 | `--faults 57 --plain-clients --neighbour` | 556,773 | 1,039 | Held |
| diod 902 | `--faults 24 --kinds fourth` | 105,850 | 518 | Held |
| Redis 903, old | `--faults 57 --forking` | 274,941 | 1,080 | Held |
| diod 815, old | `--faults 11 --kinds ending fatal --load 0 --plain-clients` | 77,363 | 596 | Held |
| mapped 905, old | `--faults 40 --kinds first fourth ending --load 0` | 304,293 | 1,008 | **Host files** at the 36th. The rest held |
| PostgreSQL 906 | `--faults 15 --kinds first ending --load 0` | 137,694 | 763 | Held |

**The stale host file.** It was edited 0.3 s before a takeover, and the server still read the old content 11.3 s later,
when the audit gave up. The 27th fault had put the primary's clock an hour ahead. The server's never goes back, and its
replies show it still 3,590 s ahead. Each look at a host's file is stamped by the server's clock, and a new primary
[compares its own file's change time with that stamp](host-files.md). So it found the edit older than the look, and took the
new file for the one that was remembered. By the code, only another edit or a reload ends that. Two edits before the
jump were seen within 5.2 s. This cause is read from the records and the code; the run was not repeated.

Three changed tests were also reviewed:

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The cuts after a spike, 793e453 | It asked for what [the manual](../docs/recovery.md#when-no-replica-can-replay-its-log) rules out, but the stall is real | No: the audit no longer meets it. `test_what_clients_saw_is_undone_only_by_the_operator` covers the stall and its cure |
| The SYN-ACK's times, e9b042a | Outdated. RFC 6298 allows a later repeat | For the repeats. But a half-open life of 64 s, not 63, failed the old test and passes the new |
| SIGINT in `exec`, 0a4e2b1 | Yes. `exec` rightly leaves an ignored signal ignored, and the old test then times out | Yes, with the same assertions |

e9b042a itself departs from RFC 7323 in two ways, each shown by a unit test that passed before it. A half-open connection
takes TS.Recent from any SYN up to 4 MiB before its window; if that has a later timestamp, the true client's ACK fails PAWS.
And TS.Recent starts empty, so an older copy of the SYN that comes second is echoed. Taking only a later timestamp,
from a SYN with the same sequence number, passed both tests.

### Again, on f6df96d

That build mends the stale host file (7589ed4) and the echoed SYN (28fa713). Every check that was tried held, in 120 faults
and 0.9 million replies. The three ran together, once each, at load averages of 16 to 50.

| Server, seed | Options | Replies | Worst, ms | Verdict |
|---|---|--:|--:|---|
| mapped 905, old | `--faults 40 --kinds first fourth ending --load 0` | 313,269 | 1,011 | Held |
| diod 911 | `--faults 40 --plain-clients --neighbour` | 395,087 | 1,034 | Held |
| Redis 912 | `--faults 40 --forking` | 208,515 | 1,119 | Held |

Seed 905 again put the primary's clock an hour ahead in the 27th fault. The edit in the 36th was seen after 1.5 s.
Only that run tried host files.

| Change | Is the new test as strict? |
|---|---|
| The half-open life, 28fa713 | Yes. It must again end by 63 s. A new test covers both departures from RFC 7323 |
| Another host's file, 7589ed4 | Yes, and it adds a clock that is ahead |
| The same host's file, 7589ed4 | **No.** `FindsWhatWasReplacedAddedOrRemoved` no longer dates its looks an hour ahead, so change times alone satisfy it. With the rule for the same witness taken out of `recheck`, all 13 tests of `host_fetch_test` pass. With both of a look's times an hour ahead, it fails without the rule and passes with it. The test now does that |
| Checkpoints after a kill, caaa3ac | Yes. By the code the old one was wrong: a copied checkpoint is not counted, and no cut is due until more is logged. Each replica must now hold one from after the kill with no more requests, and must still cut its own |

## The seventh audit

It came after the data path was rebuilt, and added the set `fifth`. The lab ran every kind at least once: 424 faults
and 2.7 million replies. Separate machines lost power 69 times. No run showed a wrong byte, a lost acknowledgment, a stale
packet or a divergence.

| Fault | How it showed | Outcome |
|---|---|---|
| One connection from a gateway to the primary fell silent, while the others worked | 2.1 s. 0.2.0 took 2.0 s, in 3 tries of 8 | Fixed in 4b80344. The worst of 30 later tries was 1,313 ms |
| Under the hot load on a saturated host, every copy of the server fell behind | Up to 2.9 s. The lead changed hands every few seconds, and a returning replica copied two checkpoints in a row | Not changed |

**Do the faults still bite?** The logs show a stuck disk ending in a hand-over, and a failed one in an error from the
ring. The lab cuts links by address, and so all their connections; under bulk a replica had 14 in place of 8. Replicas logged
that they had run entries which the group dropped. With the simulator's `ack-of-uncommitted-entry` planted, each of four such
faults failed the audit. Two other planted changes passed, and proved nothing: `no-going-back` concerns a Kill, and with
`delivered_is_void` taken out of `LogFeed::is_void` the other condition still sent the replica back.

`BULK` is `--load 32 --log-size 1GiB --preset`. A list of kinds is crashes of the primary or of all three, the kinds that end in
`before_commit`, `drop_entries_that_ran`, and what the row names. Up to three ran at a time on 32 shared CPUs.
Rates are the mean, outages included, and the best 0.1 s.

| Build | Server, seed | Options | Load average | Worst, ms | Verdict |
|---|---|---|--:|--:|---|
| b0e9ac0 | diod 1001 | `--faults 28 --load 3125` | 29-147 | 1,602 | **4**: at 119, 2 s after an outage, with both backups copying checkpoints |
| | Redis 1002, old | `--faults 28 --forking` | 19-147 | 724 | Held |
| | diod 1003 | `--faults 14 --kinds fifth` | 19-147 | 2,115 | **4**: the silent connection |
| | diod 1004 | 14 of a list, with gateways and stuck disks; `BULK upload --read-back 1`; 200 and 612 MB/s each way | 46-92 | 1,244 | Held |
| | PostgreSQL 1005 | `--faults 20 --kinds first fifth ending --load 0` | 28-53 | 1,034 | Held |
| | mapped 1007, old | `--faults 30 --kinds first fourth fifth ending --load 0` | 34-53 | 727 | Held |
| 30fbcc8 | diod 1008 | 18 of a list, with cuts; `BULK download`; 465 and 1,556 MB/s | 48-116 | 781 | Held |
| | diod 1009 | 18 of a list, with bad disks; `BULK upload --read-back 0.2`; 276 and 862 MB/s | 40-114 | 780 | Held |
| | Redis 1010 | `--faults 23 --kinds second third --forking` | 23-116 | 1,114 | Held |
| | diod 1011 | `--faults 24 --kinds fourth` | 22-53 | 540 | Held |
| | diod 1014 | `--faults 36 --plain-clients --neighbour` | 60-78 | 1,044 | Held |
| | diod 1015, old | `--faults 11 --kinds ending fatal --load 0` | 60-64 | 157 | Held |
| af240a3 | diod 1016 | `--faults 24 --kinds silence_one_connection BULK upload --read-back 0.2` | 66-78 | 1,313 | Held |
| | diod 1017, hot | 7 of a list, with a gateway, a freeze and a switchover | 51-65 | 1,712 | **4** at three faults: the servers' backlog |
| | Redis 1019 | `--faults 21 --kinds fifth BULK upload` | 58-66 | 1,256 | Held |
| 3220040 | diod 1020 | 10 of the kinds not yet drawn, with an upgrade to af240a3 and back; `--load 1000` | 26-35 | 1,035 | Held |
| | diod 1021, hot | 6 of a list, with a gateway and a freeze | 45-82 | 2,936 | **4** at three faults. Out of time in the load's last check, so its verdict and the logs are lost; it had counted no reset or wrong byte |
| a64c431 | diod 1022 | `--faults 26 --kinds first fifth --load 1000` | 19-27 | 626 | Held |
| | mapped 1023 | 12 of deaths, rebuilds and lost disks; `--load 0` | 23-27 | 142 | Held |
| 69deff7 | diod 1024, hot | 5 of a list, with a gateway and a freeze | 27-48 | 1,329 | Held |
| | Redis 1025, old | `--faults 22 --kinds first fifth --forking` | 18-48 | 1,051 | Held |
| | PostgreSQL 1026 | `--faults 9 --kinds fifth crash_primary crash_all_three --load 0` | 35-47 | 293 | Held |
| | diod 1027 | 18 of the same kinds; `BULK upload --read-back 1` | 36-46 | 1,141 | Held |

**Wrong guess:** that a64c431 could form no group. The compiler's cache had returned an object with another layout
of a struct. Seeds 1022 and 1023 ran once that was compiled afresh.

### Power losses

Three machines of 4 cores each held a replica of diod and one of Redis, which saved snapshots and a log. `log_size` was
64 MiB. A fourth held the gateway, and ran `record` and `understudy-load`. The power failed at random, about every 13 s. An
unsynced write to a test file was lost on all three. Direct writes survive there, so we read the open segments' flags: they have `O_DSYNC`.
The gateway has no disk, and was killed during the outage. One machine took the lead back whenever it could. Pairs of times are diod; Redis.

| Build, seed | diod's load | That machine, two, all three, and with the gateway | Worst with a majority, ms | All served after an outage, s | Verdict |
|---|---|---|--:|--:|---|
| 30fbcc8, 1101 | 2,000 connections | 2, 9, 8, 8 | Redis: 529 | Redis: 1.6 | See below |
| af240a3, 1102 | `upload`, all read back, 32 MB/s | 8, 4, 2, 9 | 1,242; 572 | 3.2; 2.0 | Held |
| 3220040, 1103 | 1,000 connections, with disks held to 3,000 operations a second | 3, 7, 1, 8 | 733; 462 | 3.4; 1.2 | Held |

The two were that machine and another in the first two runs, and the other two in the third.

**The first run failed 1, 2 and 5 by its layout.** Both loads verified every connection, and Redis's recorder kept promise 1.

- diod ended each of its recorder's connections at the first request, from before the first fault. The recorder's address was not in `/etc/hosts`; with one that is, this stopped.
- The clients shared the gateway's network stack, so while it was down its blackhole route failed 88 of Redis's connects with EINVAL. They then got a namespace.
- A restarted gateway refuses only after 1.5 s of its own, which the checker does not allow for. Later it returned together with the replicas.

The longest wait of diod's load in that run was 22 s, and spanned two outages.

## The eighth audit

An independent model tester made it for 0.5.0, with `python3 -m tests.audit all`. It added recorders for SMB and NFS, and the sets `close`, `resting` and `pools`.
In doctored records, each file server's model noticed every dropped write, a flipped bit and a lost lock. Every part ran on disks that lose unsynced writes.

| Promised | Judged in the parts |
|---|---|
| Promises 1 to 6, and maintenance that ends no connection | All; `first` has 57 kinds of fault, also with clients that lack timestamps |
| A replica with an old or empty disk catches up before it counts | `first`, `nfs`, `samba`, `ipv6`, `hot` |
| Locks, handles and uploads of Samba and NFS carry on | `samba`, `nfs` |
| The same under the hot load, on a cold share, over IPv6, and at rest | `hot`, `cold`, `ipv6`, `rest` |
| An outbound connection keeps promises 1 to 4 | `outbound` |
| Only its own pool's failures touch a group, and it can change pool | `pools` |
| A roll ends no connection, and `restart` then keeps the files | `rolling`, `moving`, between copies of one build |
| An export has every acknowledged write | `first`, `samba`, `nfs`, `moving` |

### On the frozen code

It ran on 8d6ada62 with `--seed 901`, on eight cores of a busy machine: two parts at a time, and the hot ones alone. That was 170 faults and 1,125,321 recorded replies.

| Part | Faults | Worst pause with a majority, ms | Verdict |
|---|--:|--:|---|
| first-1 | 12 | 1,025 | Held |
| first-2 | 12 | 600 | Held |
| first-3 | 12 | 1,026 | Held |
| first-4 | 12 | 1,015 | Held |
| first-5 | 12 | 585 | Held |
| hot-1 | 1 | 4,347 | See below |
| hot-2 | 2 | 2,994 | See below |
| cold | 7 | 84 | Held |
| samba-1 | 4 | 1,034 | Held |
| samba-2 | 4 | 874 | Held |
| samba-3 | 2 | 1,378 | Held |
| nfs-1 | 9 | 219 | Held |
| nfs-2 | 6 | 1,007 | Held |
| outbound | 8 | 135 | Held |
| pools | 11 | 579 | Held |
| rolling | 3 | 1,019 | Held |
| moving | 4 | 615 | Held |
| ipv6 | 15 | 1,005 | Held |
| rest | 6 | 558 | Held |
| close | 9 | 1,025 | Held |
| writes | 14 | 576 | Held |
| postgres | 5 | 407 | Held |

No part showed a wrong byte, a lost acknowledgment, a reset, a stale packet or a divergence. Both hot parts verified all 9,400 connections, and both failed:

| Part | Miss | Cores idle in the first late wait |
|---|---|---|
| hot-1 | The primary froze for 1.8 s, and the takeover was in time. From 10 s later, 348 waits were late, up to 4,347 ms. The old primary copied one checkpoint and began another, and was not ready in 60 s. So the crash and the cut did not run | 25% |
| hot-2 | After a power loss all were served in 5.2 s, and then four waits were late, the first by 1,524 ms. After a wipe, 195 were late, up to 2,994 ms, and that replica was not ready in 60 s | 19 and 16% |

Whose fault that is stays open. Eight cores did not carry the load, which got 99 and 110 of its 156 MB/s, through disks that copy each write twice in memory. But the cores were not full, and the waits
came while a replica was catching up. The parts were not run on more cores.

### Before the freeze

Every part ran at least once, on 06cec45d or c4f2d862, on cores shared with other labs. The sets `second`, `third`, `fourth`, `fatal` and `ending` held on a build with snapshots.

| Miss | Whose |
|---|---|
| `strand_leased_gateway`: 1,789 and 1,517 ms, in 2 of 16 tries. The median was 1.0 s | The product's. The new primary served after 0.25 s, but a window update waited 1.5 s in a gateway whose path to it had just become 150 ms long. The cores were 6 and 15% idle |
| The hot parts, three times: waits of up to 4.4 s, and no end within the time allowed | Probably the host's. Waits of 1.8 s came before the first fault, with the cores 9% idle |
| Samba's first part, twice, and PostgreSQL's took over two minutes, and were stopped without a verdict | The audit's. They were cut shorter |
| A move between pools never became ready | The audit's. It waited before it had reloaded all replicas |
| "A packet from an earlier primary", three times | The checker's. In the one capture that was kept, it was the new primary's first probe, which a gateway had held for 0.47 s. Its timestamp was 7 s beyond the old primary's clock |

### Trials of single mechanisms

| Found | How | Outcome |
|---|---|---|
| [An export or a view lacked a crowd's last stores](bugs/export-lacks-a-crowds-last-stores.md) | Reading: a crowd's stores are noticed late, and readers ask what has changed | Fixed, and tried again |
| [A backup whose memory had been refused was still copied](bugs/wrong-memory-spreads-with-an-image.md), and the two outvoted the primary | A changed word, and a reboot of the third replica | Fixed. A source that no sweep has checked still spread it, in 2 of 9 rebuilds |
| A new snapshot of an idle group could not be exported | The same reading as the first | Fixed, and tried again |
| [A quick loop's share let a slow one stop others for 1.4 s](bugs/quick-loop-lends-its-share-to-a-slow-one.md) | Readers that poll | Now 0.2 s. Twelve such threads still caused 3.6 s |
| [A loop of `sched_yield` delays others by seconds](bugs/yielding-loop-delays-others.md) | The same | Open |
| `export --state` spoke of divergence when a layer of the map was lost | Damaged layers | Fixed in 0da9c646, and not tried again |

| Held | Trial, with [random faults](trying-the-new-mechanisms.md) |
|---|---|
| Resumed copies | With progress saved every 2 MiB: 14 interrupted by crashes and power losses, some with damaged blocks or an older record of progress |
| `prefill` | Killed five times, frozen, damaged or with its source crashed, before seven replacements |
| Views' put-off checkpoints | 141 looks by new programs, each after one of 18 kinds of change |
| Quotas | After 39,000 random changes, the bytes and files of 5 users and 17 folders equalled a walk's |
| The map's layers | With a layer for every 6 runs: removed or damaged on one to three replicas, running and stopped |
| Rebuilds past a lost block | About 45 rounds, of content and index, half of them beside snapshots and clones. A rebuild then took up to 22 s, and no neighbour waited when one was timed |
| Snapshots and clones | 145 snapshots and 60,000 random calls against a model, also on a full volume and under a quota. In a crowd, across a move to another runtime, and 54 ways to use or change a snapshot |
| Sweeps; a restored crowd | No false refusal under servers that check their own memory. 300 processes lost no store |

The gateway's gathering of packets was only read, and run under the larger loads. Nothing ran on separate machines.

**Wrong guesses.** That a view would miss a lone process's stores to a mapping, and that a mapped scratch file would lose stores once it was moved into a folder with a snapshot.

## The tutorial

It was followed word for word on three emulated Debian 12 machines, where `diodcat` kept its checksum
through a power cut of the primary, and then of all three. On separate machines it ran in a fresh Debian 12
system on each, over VXLAN since that network has no multicast, with the key copied without `ssh`. Those
had no udev, so `/dev/net/tun` was closed to the gateway's user. The gateway said so, but `doctor`, run as
root, had passed it.

## A power loss that takes the drive's cache

The audit's disks kept every direct write, synced or not. With `--volatile-disks` each disk's image lies on a second ext4, whose page cache stands for the drive's. At a crash a part of
that is written back, and the rest is dropped. This needs no device of our own, since a loop device turns a flush into an `fsync` of its image.

With `O_DSYNC` taken out of `SegmentPool::open`, four power losses on such disks broke promises 1, 2, 4 and 6. The unchanged build kept all.

**Wrong guesses.** I expected the old disks to miss that planted bug, and they caught it too. Probably that is because a segment made in haste is only allocated, so that its writes
need the file system's journal. So a test now shows the difference directly, with `dd`. That test showed that my first version dropped nothing of a large write: the kernel writes back whole
folios of up to 2 MiB, and each had been touched.

## The full audit of 0.2.0, in summary

No connection was lost, no byte was wrong or repeated, no old primary got through, and every stalled
connection resumed. **But the audit is not clean:**

- Promise 4 was missed in three of fifteen runs in the lab, and in two of three layouts on separate machines.
- A gateway that was cut off once sent a reset against promise 2, which its client ignored.

The final build is b86d0cc. Five of the lab's runs, and those on separate machines, are from aea128c. It
differs only in that it restores a sparsely used server with huge pages, which is slower.

### Its runs in the lab

The lab had 8 to 16 CPUs of a 32-core AMD EPYC virtual machine, shared by up to three light runs, at a load
average of 4 to 81. A pause of about a second is usually a SYN that was lost with a gateway. `HOT` stands for
`--load 9400 --preset hot --log-size 1GiB`. [The journal](audits.md) lists every run.

On b86d0cc, with 304 faults and 3.3 million checked replies:

| `python3 -m tests.audit run ...` | Worst pause with a majority | Verdict |
|---|--:|---|
| `diod DIR --seed 533 --faults 57 --load 3125` | 1,033 ms | Held |
| `diod DIR --seed 721 --faults 57 --plain-clients --neighbour` | 1,056 ms | Held |
| `redis DIR --seed 722 --faults 57 --plain-clients --neighbour --forking` | 1,115 ms | Held |
| `postgres DIR --seed 723 --faults 61 --kinds first ending --load 0` | 1,025 ms | Held |
| `diod DIR --seed 724 --faults 23 --kinds second third --load 1000 --neighbour` | 1,038 ms | Held |
| `redis DIR --seed 725 --faults 23 --kinds second third --plain-clients --neighbour --forking` | 3,554 ms | **Promise 4 missed** at one fault, a gateway lost after an outage, by quiet clients without timestamps that [waited for their own timers](../docs/promises.md#conditions). With timestamps, 1,038 ms |
| `diod DIR --seed 726 --faults 8 --kinds ending --load 0 --plain-clients` | 47 ms | Held. The restarts' own pauses are not counted |
| `diod DIR --seed 524 --faults 6 HOT --kinds crash_primary freeze_primary switch_over kill_server crash_gateway_and_primary crash_all_three` | 1,049 ms | Held |
| `diod DIR --seed 525 --faults 2 HOT --kinds crash_all_three` | 788 ms | Held |
| `diod DIR --seed 729 --faults 10 HOT --kinds crash_primary switch_over crash_with_backlog lose_power_with_backlog crash_gateway_and_primary` | 1,132 ms | Held |

Once a majority was back, all clients were served within 8.5 s, or 13.2 s under the hot load.

On aea128c:

| `python3 -m tests.audit run ...` | Worst pause with a majority | Verdict |
|---|--:|---|
| `postgres DIR --seed 727 --faults 23 --kinds second third --load 0` | 1,031 ms | Held. A first attempt stopped at a mistake in the audit |
| `diod DIR --seed 728 --faults 9 --kinds third --load 3125` | 1,139 ms | Held |
| `diod DIR --seed 608 --kinds starve_primary throttle_primary --faults 6 --load 1500` | 933 ms | Held |
| `redis DIR --seed 611 --kinds lose_gateway_after_outage crash_after_outage lose_gateway_after_outage --faults 18 --load 1000 --plain-clients` | 11,351 ms | **Promise 4 missed** at three faults, as in seed 725. With timestamps, 1,033 ms |
| `diod DIR --seed 709 --faults 12 HOT --kinds stick_disk fill_disk freeze_server crash_while_backup_lags crash_once_protected crash_during_rebuild restart_every_node crash_while_drained lose_gateway_after_outage crash_each_new_primary crash_during_syn_flood rot_disk` | 1,677 ms | **Promise 4 missed** at one fault: a crash 1.9 s after a backup's delay leapt to 100 ms. That backup was probably not `ready` |

### Its runs on separate machines

Three machines of 4 cores held the replicas. A fourth held the clients, which ran `record` and `check`
beside `understudy-load --preset mean`. Their network runs in tunnels on the same cores, and machines
differ by a factor of two or more. Each layout took the same 14 faults: power losses, partitions, a freeze
and wiped disks. Five took the majority away, among them all three losing power at full load, and again
while one was being rebuilt.

| Layout | Worst pause with a majority | All served after an outage | Verdict |
|---|--:|--:|---|
| Two groups, and the gateway on the clients' machine: diod, 3,125 connections; Redis, 200 | 693; 244 ms | 10.7 s | Held |
| The [tutorial](../docs/tutorial.md)'s, with keepalived over VXLAN: diod, 1,000 connections | 1,057 ms | 14.1 s | **Promise 4 missed** by three refusals, while two machines held the next hop |
| The two groups, with the tutorial's gateways and keepalived | 3,693; 3,395 ms | 19.8 s | **Promise 4 missed** then too, and by waits of up to 2,768 ms around six other faults for diod and two for Redis. **Promise 2 failed** once, by the refused copy of a SYN. diod's capture dropped 14 packets |

Three more runs of the last layout, on other machines and with 8 or 9 of the faults, all missed promise 4.
Their worst pauses were 1.4, 2.0 and 8.6 s, and up to 9.2 s while two machines held the next hop. Its
clients also waited up to 1.8 s with no fault, and a bare diod's up to 1.3 s over the same path. So do not
put gateways beside replicas on machines as loaded as these.

## The audit of 0.6.0

A model tester ran each of the 22 parts once, on 5fab67cf with seed 91731. None showed lost data or a wrong reply.

| Parts | Verdict |
|---|---|
| The 20 without the hot load | Held. The longest pause with a majority was 1,289 ms, in `samba-1`. In `ipv6` the server's clock ran up to 18.1 s late |
| `hot-1` | Failed promise 4: six waits were late, the worst 1,552 ms. They began 21 s after the primary's crash, as both backups copied a checkpoint. The crashed one copied four times, and was ready after 55 s. The processors were 74% idle |
| `hot-2` | No verdict: it was stopped after 115 s. After all three had crashed, there were 25 s with waits of 2 to 4.1 s |

The tester's own checker read 26 records, and caught all seven that it had doctored. It passed 23. It flagged one window probe during a stall, 28 late packets from a resumed gateway,
and 24 late packets, of which the seven sampled seemed to be the new primary's. The tester took those for its checker being too strict.

The `second`, `third`, `fourth` and `fatal` sets of faults were not run, nor the known bugs' own triggers. Another tester rolled 35 nodes between 0.5.0 and that commit, both ways and 17 times with a fault or a switchover after it.
No connection ended, and long-lived sessions paused for at most 0.39 s.

## The audit of 0.7.0

An independent model tester began by listing what is newly promised, and what the audit did not check.

| Promised since 0.6.0 | In the audit |
|---|---|
| A `move` ends no connection, and makes no second majority | Only by an edited file. The set `seats` is new |
| A joiner starts at the live log, counts meanwhile, and copies a checkpoint before its sync | Only by chance, within 0.6 s of a wipe. The set `rejoining` is new |
| A log's move to its own device may be interrupted | No. The set `logs` is new |
| A running group of 0.6.0 rolls with every connection kept | The option existed, but no part used it. `earlier-1` and `earlier-2` are new |
| The window bounds every backlog | `ordinary`, `narrow` and the hot parts |
| The third copy is sent in batches | Any part whose entries overlap, such as `close` |
| Healing, true dates, saves, wrong memory, the namespace and its moves, the far copy, `restart --keep-sessions` | Still not |

The new sets strike when a node logs a step, since a random delay seldom meets a copy that takes 0.3 s. In one run of `rejoining`, a third of the steps never came, because the log was enough. With a `log_size` of 256 MiB no frozen backup had to copy, so the part has 64 MiB.

### Before the freeze

These ran on 3406970f with seed 7001, two at a time on four cores that other labs and builds used too. The load average was 100 to 670.

| Part | Worst pause with a majority, ms | Verdict |
|---|--:|---|
| `first-1` to `first-5` | 1,057; 600; 1,031; 1,029; 1,022 | Held |
| `nfs-1`, `nfs-2`, `postgres`, `ipv6` | 745; 255; 1,126; 1,020 | Held |
| `outbound`, `pools`, `rest`, `close`, `writes` | 141; 618; 571; 1,029; 633 | Held. `pools` had [failed through the audit's own signal](checking-0.7.0.md) |
| `rolling`, `moving`, `earlier-1`, `earlier-2` | 1,020; 1,044; 244; 554 | Held |
| `logs`; with seed 1, `seats`, and `rejoining` with the larger log | 617; 1,012; 1,230 | Held |
| `cold` | 1,788 | **4**, as the backlog of an outage of 20 s drained, on cores that were 1% idle |
| `narrow`, `ordinary` | 4,223; 6,349 | **4**, also before the first fault, on cores that were 2 to 5% idle. A joiner was not ready in 60 s, which ended both early |
| `samba-1`, `samba-2` | 46,348; 21,578 | **4** and **6**, on cores that were 0 to 2% idle |
| The same two on 6b3665f7, beside 15 emulator threads | 90,047; 60,129 | The same. The recorder gave up on 510 requests after a minute, which the checker counts against **1** and **2** |

A starved run says nothing about 1.5 s, but three of them showed something of ours:

| Seen | Cause | Outcome |
|---|---|---|
| A joiner went from one source to the other and back in 7 s. Another dropped a copy at 242 of 368 MiB, waited 23 s, and asked the primary | A copy from a preview is cancelled when its source seems unfit for a moment. The tester blamed the source's lag; a trace at the hot load showed its disk's stalls | Fixed for the disk in 750931f8 |
| Samba's streaming and bulk clients waited 22 s, while those with small requests waited under 2 | They had connected just before the overload, and no stranger became a worker while 16 waited. That is inferred; it was found in a model at the same time | Fixed in 3c5644be and 931889fc |
| A new session's five small requests took a second each, and its first write of 50 KB over a minute, 9 times in 9 | [Probably the log-on sets the price of its bytes](bugs/crowd-that-begins-at-once-waits.md) | Open |

Each of the likeliest kinds then ran alone, since mixed runs once hid a divergence. None showed a loss, a wrong reply, a reset or a divergence.

| Kind | Times | Server | Worst pause with a majority, ms |
|---|--:|---|--:|
| `lose_power_with_joiner_as_second_disk` | 6 | diod | 1,294 |
| `lose_power_amid_return` | 5 | diod | 457 |
| `lose_primary_disk_amid_rejoin`, on e0dda516 | 7 and 6 | diod; Redis, forking | 242; 1,188 |
| `crash_source_amid_rejoin`, `crash_newcomer_amid_move` and `crash_old_holder_amid_move`, on the same, two kinds to a run | 3 each | diod | 191 |
| `lose_power_amid_skip` | 4 | Redis, forking | 2,483, on cores that were 0% idle |
| `crash_primary_amid_rejoin` | 7 | diod | 3,412, likewise |
| `lose_power_amid_move` | 6 | diod | 282 |
| `part_old_from_new_amid_move` | 5 | Redis, forking | 795 |
| `crash_third_replica_amid_move` | 5 | diod | 714 |
| `crash_backup`, with 2,000 connections | 10 | diod | 2,073, on cores that were 0% idle, 8 s after the return |

The sets `second`, `third`, `fourth` and `fatal` were in no part, and are now. They held on 6b3665f7, with pauses of 1,071, 1,199, 537 and 640 ms.

**Read, with no way found to break it:** the preview, whose copy commits only after the source has; the leader's skip point and rebase; the hold of the third copy, which ends with any late reply or lost link; and each step of a log's move.

**The audit's own mistake.** The first run of `seats` restarted the newcomer without its own file, and waited for it in vain.

**The conditions** in the manual were compared with the product. It no longer calls the hot load close to saturation, since that left 32 cores 70% idle. No run justified dropping the slow disk or another. One was missing: during a move the group has two members for a moment, as the design decides.

### On the release's code

`python3 -m tests.audit all DIR PART --seed 7002` ran each part once, on the product of 52a983dc. `narrow`, `ordinary` and `close` had eight cores, and Samba, `cold` and the rejoins had six. The rest ran up to four at a time on six cores, or on those two sets once they were free.
The load average was 100 to 230. That was 280 faults and 1,685,125 recorded replies, with no loss, wrong reply, reset, stale packet or divergence.

| Part | Worst pause with a majority, ms | Verdict |
|---|--:|---|
| `first-1` to `first-5` | 1,051; 719; 1,023; 1,036; 793 | Held |
| `second`, `fourth`, `fatal`, `close`, `writes`, `pools` | 1,040; 598; 577; 1,031; 1,320; 718 | Held |
| `third` | 2,073, and then 427 | **4**, through the audit's mistake. Held with that mended |
| `samba-1`, `samba-2`, `nfs-1`, `nfs-2` | 969; 1,034; 364; 229 | Held |
| `postgres`, `ipv6`, `cold`, `outbound`, `rest` | 1,025; 432; 198; 228; 551 | Held |
| `rejoins`, `seats`, `logs` | 78; 521; 517 | Held |
| `rolling`, `moving`, `earlier-1`, `earlier-2` | 1,036; 1,038; 1,032; 290 | Held |
| `mounts`, as two halves side by side | | All 14 passed. The two mounts that the gate runs are not among them |
| `ordinary` | 1,644 | **4**: five waits, 36 s into a rebuild |
| `narrow` | 2,686 | **4** around four of its eight faults, and **6** |

**The misses are ours.** The cores were half idle in the worst. In `narrow`'s rebuilds the log's commits took up to 200 ms on the throttled disks, and the recorder's own clients waited 0.3 s at most. Only the background load waited longer, so we infer that
the window held its uploads back, as in [the known bug](bugs/rejoin-on-ordinary-disks-holds-up-uploads.md). It waited 0.4 to 0.8 s before any disk was narrowed. The first late wait began a second after the wipe, before the joiner had started, while both survivors wrote checkpoints.

After the power loss, all three replayed for 23 s from their throttled disks, and the backlog took 6 s more. Promise 6 sets no time, but the audit allows 30 s, and the last client was served after 31.7.

**The mistake in `third`.** `crash_with_backlog` freezes all three servers, crashes the primary, and wakes the others. On volatile disks a crash also unmounts the disk, which took 1.6 s, so the audit itself kept the servers frozen for 1.92 s.
It now wakes them first. The seed and the limits are the same, and a second model checked the change.

**The hot parts** were run by the author of the rejoin, and [have their own page](untouched-memory.md). One run of `hot-2` failed with its reason unrecorded, so it is not shown to be harmless.
The tester looked for it with that seed on the release's code: six power losses at a quarter of the hot load, and three with three wiped disks at half of it. All held, with pauses of up to 259 ms.
