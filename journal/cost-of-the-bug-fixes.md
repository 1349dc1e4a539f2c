# What the fixes after 0.3.0 cost

`bench/table latency crash --seconds 5 --warm-up 2 --no-bare --crashes 2`, on an otherwise idle machine of 32 cores
(AMD EPYC). 9dd6af9 and 4e68e0e took turns, three runs each. The load is diod's, with 3,125 connections.

| | 0.3.0 | After |
|---|---|---|
| p50, ms | 1.65, 1.65, 1.55 | 1.79, 1.68, 1.66 |
| p99, ms | 3.52, 3.49, 2.82 | 4.48, 3.52, 3.17 |
| Cores | 3.14, 3.08, 2.98 | 3.20, 3.10, 3.19 |
| Worst pause of two crashes, ms | 74, 76, 76 | 79, 73, 73 |

The pause is unchanged. The median latency and the processor time are a little higher in each pair, by 1 to 8%; no single
fix was measured apart. In the first run of the new code the machine waited 10 s in all for its host's processors.

Runs this short hold no checkpoint. So they miss the largest known cost, [the first cut of new
memory](bugs/huge-pages-inflate-sparse-memory.md). The hot load, bulk and Redis were not measured.

## Clients' records

An independent model tester ran six records at b80cb3c: 275 faults, 198,344 replies and 1,712 commands, with no wrong,
lost or repeated byte. The worst pause after a single fault was 1.03 s. Those runs did not drop unsynced writes. The same
tester's aimed scripts found five holes in the new rules for witnesses and resignation.

Another ran 21 records at fbdd653: 819 episodes of faults, 777,000 replies and 4,734 commands, again with no wrong, lost or
repeated byte and no reset. The worst pause after a single fault was 1.04 s. Its aimed scripts found eleven bugs, two of
them made by fixes. Two more testers found 22 in the runtime and the operator's tools, many of them next to a fix.
