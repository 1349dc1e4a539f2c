# A disk that has a budget

[Turns on the log's disk](disk-turns.md) have since replaced this design by its first option.

**Problem.** On separate machines whose disks were capped at 2.2 times the input, uploads [waited 4.3 s in a rejoin](what-commits-leave.md#on-separate-machines), and 2.9 s with no fault.
Such a disk is quick until its budget is spent, and then stalls for up to 100 ms. [Right of way](one-rejoin.md#right-of-way) goes by a write of the log that is late, and between the stalls none is.

**Method.** `slow-drive` gained slices: it gives each 100 ms their bytes, as Linux's `io.max` does. `bench/table peak-throttled` is the hot load on such disks, 2 ms apart.
At a quarter of the size it showed the fault at once: while a checkpoint was written, uploads fell from 39 MB/s to 28 to 35, and the busiest fell further behind each second.

**The limit.** The log needs half of each budget. If it has that first, a client waits for one stall at most, which is 100 ms, and the volume gets the rest.

| Option | Verdict |
|---|---|
| The volume learns a rate from the stalls, as `log::WritePacer` does | Not built. It alone would avoid the stalls. But four threads in two processes write and read the volume, and they would have to share that rate and the log's own |
| A step rests for as long as the log's oldest write had waited | Not built. On a disk that is merely full, the [window](one-window.md) keeps that age at 35 ms, so a checkpoint would starve |
| **The log counts as late for as long again as it finished nothing** | Chosen. A stall is 30 ms and four small writes' time, which a full or a distant disk does not reach. The replica only publishes another time, so the volume and the runtime are unchanged |

One run each of `bench/table --no-bare --warm-up 2 --crashes 1 --long-seconds 10 --scale 0.25 peak-throttled`, on 12 cores that other work kept full. Commit eebf13eb has the switch.

| | Without | With |
|---|--:|--:|
| The worst wait in the rejoin, ms | 1,398 | 472 |
| The median request over the run, ms | 44 | 25 |
| The least input in a second of the rejoin, MB/s of 39 | 28 | 38 |
| Ready after, s | 15.3 | 14.0 |

**What is left.** The stalls themselves remain, so small requests wait about 120 ms. At full size there is one run, with 1,237 ms in the rejoin and 41 s until ready. It was on a machine with [untouched memory](untouched-memory.md), whose processors also waited 350 s for their host, so it says little.
[Separate machines](hot-load-on-separate-machines.md) still saw waits of seconds on disks of 1.7 times the input.
