# What is left of a request's time, and what `poll` buys

**Problem.** With [no gathering](entry-pacing.md#cutting-at-the-disks-pace), a request still takes 1.35 ms at the mean load, and 0.95 alone. Its write and flush take 0.32 of that, and its own work about 0.2.
The rest is a dozen wake-ups, of about 50 µs each on these virtual machines.

## Options

The switches of commit 7d6b5f6b took turns within a run, on 32 virtual AMD cores that ran nothing else, with all three logs on one disk. Each cell has three runs, of two turns each. Entries were cut every 200 µs at most,
or at once in the starred rows.

| | Mean load: p50, ms | p99 | Cores | A lone client: p50 | Cores |
|---|---|---|--:|---|--:|
| Every thread sleeps | 1.47, 1.34, 1.35 | 2.3, 2.1, 2.3 | 3.7 | 1.05, 0.92, 1.06 | 1.5 |
| One write in flight, not two | 1.55, 1.41, 1.38 | 2.4, 2.2, 2.3 | 3.8 | 1.04, 0.92, 1.08 | 1.5 |
| A thread of ours writes, in place of the kernel's | 1.70, 1.42, 1.58 | 3.0, 2.2, 2.5 | 4.0 | 1.10, 0.94, 1.11 | 1.5 |
| That thread is woken as the server starts on the entry, and spins until it ends | 1.51, 1.54, 1.62 | 2.3, 2.4, 2.6 | 4.7 | 1.01, 0.96, 1.08 | 1.9 |
| The main thread submits the write itself, [which is unsafe](async-writes.md) | 1.31, 1.45, 1.34 | 2.1, 2.1, 2.2 | 3.4 | 0.91, 0.89, 1.01 | 1.5 |
| Main loops poll for 60 µs | 1.41, 1.18, 1.24 | 2.3, 2.0, 2.0 | 4.5 | 0.94, 0.89, 1.04 | 2.1 |
| Main loops poll | 1.12, 1.02, 1.00 | 1.9, 1.8, 1.9 | 5.4 | 0.64, 0.61, 0.64 | 4.5 |
| **Servers poll too**\* | 1.07, 0.83, 1.08 | 1.8, 1.5, 2.3 | 7.5 | 0.60, 0.55, 0.72 | 6.9 |
| The same, with entries every 150 µs | 1.14, 0.92, 0.99 | 2.4, 1.5, 1.8 | 7.4 | 0.60, 0.54, 0.65 | 7.0 |
| So do writing threads of ours\* | 1.02, 0.91, 0.84 | 1.9, 1.8, 1.5 | 10.0 | 0.62, 0.56, 0.60 | 11.2 |
| Servers poll, and the main thread submits\* | 1.06, 0.75, 0.90 | 1.8, 3.0, 1.6 | 7.1 | 0.53, 0.51, 0.56 | 6.8 |

Nothing shortens the wait for free. Only whole cores do, so that is a setting, and it is off by default.

**The server's run cannot overlap the write.** A reply needs its digest on two disks, and the digest is the run's result. Writing the entry meanwhile only adds a second write, which [cost 0.19 ms](one-wait.md#what-each-part-gains).
What can overlap is the writer's wake-up. That is the fourth row, and it lost: a thread that calls `pwrite` is woken twice more, for the write and for the flush.

## What was built

With `poll`, the relay, each replica's main thread and each server look for work until 100 ms after the last traffic. So an idle group costs what it did. The replica tells its runtime that time in the memory
that they share, where an earlier runtime ignores it.

**The first version was ruinous beside other work.** It yielded the processor between looks, to be polite. On four cores with compilers running, a request then took 5 to 35 ms instead of 2.5: a thread that has yielded waits
out the other's time slice, while one that sleeps is woken at once. Now a thread that loses its processor for a slice sleeps as usual for a hundred times as long.

In the runs of [the last table there](entry-pacing.md#cutting-at-the-disks-pace), `poll` took the mean load's median from 1.81, 1.68 and 1.63 ms to 1.17, 1.22 and 0.89, with a p99 of 2.5, 3.4 and 2.0. A lone client took 0.62, 0.76 and 0.68.
The aim of 0.8 and 1.5 is **missed.** What stands between the lone client and the crowd is the one disk, which takes three replicas' flushes in turn. Separate disks have not been timed.
