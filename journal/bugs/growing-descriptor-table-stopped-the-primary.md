# A growing table of descriptors stopped the primary

Status: fixed

**Found by** `perf record -e sched:sched_switch -g` on a failover at twice the hot load.

**How it showed.** Some 20 ms after it had begun to serve, a new primary's thread stood for 37 to 66 ms. That happened in most first crashes of
a run, and seldom in a second.

**Cause.** The log keeps each segment open, so a busy replica passes 64 and then 128 descriptors, and a new primary opens more links. Linux then doubles the
table. If threads share it, that waits for an RCU grace period, and so does every thread that opens or accepts anything meanwhile.

**Wrong guess.** We blamed fresh memory for the burst of re-delivered input. On these virtual machines a new huge page does take 5 to 9 ms, but on another thread.

**Fix.** Every process grows its table to 8,192 before it starts a thread.

**Test.** `Process.HasRoomForThousandsOfDescriptorsFromTheStart` in `tests/base`.

**Cost.** 64 KiB of the kernel's memory for each node and runtime.
