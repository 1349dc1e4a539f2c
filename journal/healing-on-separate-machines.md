# Does a fleet heal on separate machines?

**The question.** When machines die for good, and then a whole zone with its gateway, does every client of a placed fleet go on within 1 s, and does every group get three replicas again with no command?

A lab cannot answer it. Its machines share one page cache, one clock and one set of processors, and its network is a bridge. So it cannot show a repair's copy competing with commits for a real path, or a newcomer starting cold beside primaries that are busy.

The smallest cluster that can answer it has two machines in each of three zones, since a zone needs a second machine to heal onto, and two client machines. Each has eight cores, because [four were too few](whole-fleet.md) for one primary and its tunnel.
Three groups carry the mean load each. One machine of each zone dies for good, in turn, and then the third zone is lost together with a gateway.

## First, on one machine

Each row ran three times on 32 quiet cores (AMD EPYC), with the programs of 039f0699.

| Run | Result | Target |
|---|---|---|
| `test_every_machine_is_destroyed_and_no_connection_ends[32-24]`: 32 groups, 1,600 checked connections, and all six first machines wiped in turn | Every connection was verified, with no command. Each machine's 16 to 18 replicas were replaced in 9 to 11 s, of which 3 are `replace_after`. The worst pauses were 322, 326 and 333 ms | None of 1.5 s |
| `bench/many-machines 1000`: `apply` | 2.5 to 3.1 s, in nine calls | 10 s |
| The same: `status` | 0.29 to 0.40 s | 2 s |
| The same: 333 machines that were away start, and have the file | 2.4 to 2.7 s | |

The 1,000 are real services, but their groups are not placed, so `status` has no replica to ask. `bench/fleet scale` times that half, among 3,072 stand-ins.

## The first run

`bench/fleet` knew only groups that list their replicas, so it first got `--replace-after` and two more faults.

```sh
bench/fleet run --replicas M1 M2 M3 M4 M5 M6 --clients C1 C2 --groups 3 --skew 0.15 --replace-after 20 \
    --settle 30 --seconds 30 --faults primary machine machine machine zone --state /var/tmp/state --out logs
```

It ran once, with the programs of 039f0699, on virtual AMD EPYC machines that were 3 ms apart, over tunnels that use their own cores. It carried 18,100 requests/s, with 50 MB/s in and 79 out.
That network carries no packet for a virtual address. So the lost zone's gateway ran on a client machine, whose clients moved to a standby there.

**It healed every time and lost nothing, and it missed the limit of 1 s.** All 9,376 connections were verified, and all groups were protected again before each next fault, and at the end.

| Period | Worst pause, ms | Changes of primary | Cause of the pauses of 300 ms or more |
|---|--:|---|---|
| Before any fault | 704 | One hand-over from a slow machine | The hypervisor took 4.5 of the primary's 8 cores |
| The hottest primary crashes | 90 | One, in 68 ms | |
| A machine of the first zone dies | 210 | None | |
| One of the second dies | 573 | One hand-over from a slow machine | The hypervisor took 4.5 cores of that primary |
| One of the third dies | 686 | None | For 40 s it took 4 to 5 cores of one machine, which had a group's only live backup. It then took 3 to 4 of a machine with two primaries |
| The third zone and a gateway die: the other gateway's clients | 692 | Two, in 105 and 113 ms | Three primaries then shared a machine, which lost 2.5 cores. Only uploaders waited over 300 ms, and small requests at most 166 |
| The same: the clients that moved | **1,213** | | [A false detour](#the-pause-of-12-s) |

No machine that died for good had a primary at that moment, so this run has no failover that is followed by a repair. The lab of 32 groups has many.

## The pause of 1.2 s

The summary blamed the hypervisor, and that was wrong. The client that waited made small requests, its pause began 4 s after the fault, and its group's primary logged no pause of more than 155 ms.

| Guess | How it was tried | Verdict |
|---|---|---|
| Separate machines are needed for it | `bench/fleet dry-run`, with only the fault `gateway` | No. Replies came 100 to 300 ms late, for exactly as long as the gateway was away |
| The standby's link has a smaller MTU | It was raised | No change, so it was put back |
| The standby's path loses packets | The kernel's counters, and a capture | It lost none |
| Any move between gateways does it | A lab with two gateways | No pause of 100 ms |
| Replies leave by the wrong gateway | A capture on the other client machine | Yes. Every second segment of one connection went there |

For about a second, a dead gateway was still among those through which the primary probes for a silent client. Its probe went out through a stand-in, which was the client's new gateway, and the client answered.
So the primary made the dead gateway that connection's detour. From then on all live gateways took turns at its output, and one of them had no path to the client. The connection got one segment for each timeout, or 6 KB/s.

A lab shows it with three gateways, of which the third is cut off from the clients. Late replies then went on to the end in both runs, with worst pauses of 739 and 1,443 ms. Without the cut there was none, and the worst was 344.

## The second run

The same command ran once more, on eight new machines that were 2 ms apart, with the programs of 4af9c119. Those take no detour through a dead gateway, and have many other changes.

**It met the limit.** All 9,376 connections were verified, the worst pause was 430 ms, and all groups were protected before each fault and at the end.

| Period | Worst pause, ms | Changes of primary | Cause of the pauses of 300 ms or more |
|---|--:|---|---|
| Before any fault | Under 300 | None | |
| The hottest primary crashes | 126 | One, in 67 ms | |
| A machine of the first zone dies | 103 | None | |
| One of the second dies | 430 | One hand-over from a slow machine | Twice, the hypervisor took 3.8 to 4.9 cores of the primary's machine |
| One of the third dies, with a primary | 379 | One, in 308 ms | The failover. One survivor had lost 4.9 cores |
| The third zone and a gateway die | 349 | Two, in 97 and 104 ms | One came at the moment of the fault, in a group that kept its primary, so it is probably a moved client's resend. One of 327 ms came 26 s later, and is not explained |

In both runs, all three primaries were still on one machine 30 s after the zone had returned.

## The whole fleet

[It ran later](whole-fleet-placed.md), with the same kinds of fault.
The loads must end and verify within `--settle`, after which the replicas stop. A rehearsal on overloaded cores lost its verdict that way.
