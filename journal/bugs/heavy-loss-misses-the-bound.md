# On paths that lose several percent, a crash now and then misses 1.5 s
Status: open

**Found by** the simulator. At 5% loss about one fault in 600 shows it.

**Cause.** Before Linux 6.15, TCP waits 200 ms before it resends a link's segment, and twice as long each further time. With the 20 ms that later kernels grant, none of 4,000 seeds missed.

**Tried.** [Longer leases, probes, and fewer hand-overs](../lossy-paths.md). None removed the tail.

**Test.** `simulation_heavy_loss` searches the seeds of `simulate loss`, and passes only if one still misses.
