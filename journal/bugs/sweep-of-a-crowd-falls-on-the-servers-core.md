# A crowd's sweep fell on the server's own core

Status: fixed

**Found by** `bench/table samba-faults` on a noisy host, before the release that would have had it.

**How it showed.** Clients of 3,125 Samba sessions waited 0.9 and 1.5 s towards the end of two [sweeps](../sweeps.md). That the sweeps caused those is inferred from the times.

**Cause.** A sweep leaves each process an errand, at a pace that the log sets. One helper started them in turn. Where an errand took longer than that pace, they
piled up, and each process that got a request first hashed itself on the server's core.

**Fix.** Each errand starts at once, and the helper only collects them. Two replicas swept the same 1,200 processes at the same moment, on eight busy cores. The old way ran 271 errands in
turns, for 960 ms, and the new one 35, for 143 ms.

**Options that lost.** Several helpers would need an order among themselves for the last report.

**Test.** None fails without it, since only the time differs. `tests/process/sweep_test.cc` covers the result.

**Cost.** Two calls on the server's core for each process.
