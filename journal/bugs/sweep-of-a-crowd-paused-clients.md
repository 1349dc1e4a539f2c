# The sweep of a crowd ran on the server's own core
Status: fixed

**Found by** `bench/table samba-faults`.

**How it showed.** Clients of 3,125 Samba sessions waited 0.9 to 1.5 s at the end of each [sweep](../sweeps.md) on a noisy host. With a rebuild's hurried sweep, on an overloaded one, they waited 7.9 s.
That the sweeps caused those waits is inferred.

**Cause.** A sweep leaves each process an errand, at a pace that the log sets. One helper started them in turn, and each takes 1 to 3 ms. A hurried sweep made 2,200 a second.
So they piled up, and each process that got a request first hashed itself on the server's core.

**Fix.** Each errand starts at once, on another core. However hurried the sweep, at most one comes every 2 ms.

**An option that lost.** A higher price for every errand would make an unhurried sweep of that crowd take 50 s, and the primary's checkpoint as much older.

**Test.** `Sweep.GivesACrowdsErrandsTimeHoweverHurried`. `bench/table samba-faults` now has three crashes, and a return after each.

**Cost.** Two calls on the server's core for each process. That crowd's hurried sweep takes at least 6 s, beside the copy and the restore.
