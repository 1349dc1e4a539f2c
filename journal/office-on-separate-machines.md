# An office of 3,000 on separate machines

**The question.** Do 14 Samba groups in one [namespace](namespace.md) serve 3,000 signed users at 30,000 requests a second, through a crash and a rush of 1,000 log-ons, with no pause of 300 ms?
One machine cannot say: the sessions take 47 GB, and 36 copies of Samba are busy at once.

```sh
bench/fleet run --replicas R1 ... R42 --clients C1 ... C4 --server samba --groups 14 --settle 90 --seconds 60 --state DIR --out LOGS
```

The machines were virtual AMD EPYC ones, 2 ms apart, over tunnels that use their own cores. Each client machine had eight cores. The load is uneven, so the hottest of the twelve working groups has 1,204 sessions
and 4,000 requests a second, and the coolest has 572 and 1,900. Both crashes strike the hottest group's primary, which returns after 10 s.

## How large a machine

A rehearsal with 3406970f had a quarter of the users on three groups and a root, and **machines of two cores. They were too small:** it carried 6,600 of 7,500 requests a second, with waits of up to 14 s, though all 3,500 sessions were verified.
Beside the tunnel, these machines' kernel runs `kdamond`, which looks for idle memory. With hundreds of processes that share their pages, it takes half a core.

On four cores the machines were at times 93% busy. So a second run asked whether eight cores and later programs meet the target. Its machines happened to have an older processor, and busier hosts.

## The runs

**Both carried the load and lost nothing, and both missed 300 ms, also with no fault.** Each column is one run. All 12,000 sessions and the rush's 2,000 were verified.
The control is the same load for 30 s on bare Samba, on 14 of the same machines, where it may use all their cores.

| | Four cores of family 26, 1108b867 | Eight of family 25, 931889fc |
|---|---|---|
| Requests/s; MB/s in, out | 30,200; 51, 83 | 30,200; 51, 83 |
| Bare: p50; p99; worst, ms | 2 to 3; 7 to 10; 415 | 2 to 3; 9 to 15; 386 |
| Ours, faults included: p50; p99 | 11; 389 | 10; 291 |
| **Worst pause of the two hottest groups; of the other twelve, ms** | | |
| No fault yet | 2,692; 970 | 888; 777 |
| The 10 s after the first crash | 461; 229 | 419; 210 |
| The 85 s from that replica's return | 2,070; 456 | 1,589; 677 |
| The rush, with the second crash | 1,316; 699 | 1,576; 392 |
| The rest | 4,780; 559 | 3,354; 6,990 |
| The successors served after, ms | 51, 85 | 81 |
| 1,000 log-ons, meant to take 10 s, took | 19 s | 21 s |
| Unprovoked changes of primary | 10 | 13 |
| The median replica machine's cores: ours and Samba's; all | 1.0; 2.1 | 1.1; 2.4 |

In the second run, the hottest primary handed over 3 s before the second crash, which so struck a backup. Its last row's seconds were on one client machine, which had lost five cores, and whose bare echoes took up to 450 ms.
All 14 groups were degraded at the end, as that machine's gateway ailed.

## What is left

**The failover is not the problem: the hottest servers' one core is.** The hottest group asks 4,000 signed requests and 18 MB a second of it, and the next 3,300. On four cores those two had 661 of the 810 seconds with a pause of 300 ms, and all 118 with one of 1 s.
Their primaries logged that the server had a backlog, or that both backups' servers were behind, while commits took under 30 ms. With so little to spare, whatever else needs that core turns into seconds:
a rush of log-ons, or the rests that let a returning replica catch up. We did not trace why the rush took twice its time. In the second run, its sessions with the roots took 13 s, and the others 20.

| Would it help? | |
|---|---|
| More cores for a machine | Some. With no fault, the hottest groups' worst fell from 2.7 s to 0.9, but the programs and the processor changed too. The server still has one core |
| [Moving folders](../docs/namespace.md) until the groups are even | Not enough. Groups of 1,900 to 2,900 requests a second paused for 130 to 970 ms with no fault, which we did not trace |
| More groups | Not tried |

One profile of a primary, of 3 s, had 0.4 of a core in the runtime's walk over its processes' memory. That runs beside the server and rests between walks, and we did not see whether it delays the server.
`init` and `namespace apply` took 72 s together.
