# What a wake-up really costs, and short turns

**Problem.** At the mean load the primary's main thread was 70 to 90% busy: a quarter of a millisecond for an entry of two requests. We had put that down to the kernel's waking and sleeping.
On Intel, 70% of it was outside the kernel, with no function over 3.4%.

**The cause is cold code.** A virtual processor that has slept for over 200 µs comes back with nothing in its caches or predictors. This is a chain of 400 jumps, in ns for each, on a busy Intel machine:

| After a sleep of | None | 50 µs | 150 | 400 | 1,000 |
|---|--:|--:|--:|--:|--:|
| Side by side | 1 | 2 | 4 | 15 | 18 |
| Each on a page of its own | 7 | 9 | 30 | 80 | 94 |
| The same within huge pages | 1 | 2 | 4 | 49 | 54 |

An entry wakes a backup three times and the primary five. Each time it ran every rule that it has: seats, checkpoints, transfers, the coroner, the log's bound, elections and announcements. Those took a quarter of both threads.

## Options

| Option | Result |
|---|---|
| The program's code on huge pages; its heap; both | One backup against the other, three times each: 3%, 1% and 3% less processor time. Not worth a private copy of the code |
| Each backup's main thread and server on one processor; also its writer; also the primary's server and writer | Nothing beyond the noise: 0.95, 1.04 and 0.86 ms against 1.10 (0.89 to 1.46), on 3.1, 3.1 and 2.9 cores against 3.1. Three turns on quiet Intel cores |
| All of a replica on one processor | 1.85 ms on 2.4 cores |
| Optimising across files, or ordering functions at the link | Not built. The first slows every test's link, and the second needs a list of symbols that goes stale |
| **Run less** | Below |

## What was built

While a replica is healthy, and hears only of entries, receipts, digests, packets and finished writes, its turn is *short*. It counts, delivers, releases, proposes and writes, and decides nothing else. Any other input brings a full turn at once, and so does
any deadline, or the passing of 4 ms. To the rules that are left out, a short turn is a delay of the replica, which they must bear anyway. The simulator takes the same short turns.

The switch of commit d5847b8e took turns within a run, on 32 virtual AMD cores that ran nothing else, with all three logs on one disk. Each cell has three runs, of three turns each.

| | Full turns | Short turns |
|---|---|---|
| Mean load: p50, ms | 1.53, 1.56, 1.74 | 1.46, 1.31, 1.58 |
| p99 | 2.56, 2.50, 2.64 | 2.43, 2.21, 2.43 |
| Cores | 4.02, 3.76, 3.94 | 3.78, 3.78, 3.72 |
| With `poll`: p50 | 1.04, 0.98, 1.22 | 0.96, 0.90, 1.00 |
| p99 | 1.88, 2.11, 2.34 | 1.59, 1.60, 2.07 |
| A lone client: p50 | 1.01, 1.06, 1.10 | 0.96, 0.94, 1.00 |
| With `poll` | 0.60, 0.60, 0.66 | 0.59, 0.54, 0.62 |
| Upload, MB/s | 855, 792, 800 | 847, 830, 806 |
| Download | 1,733, 1,638, 1,587 | 1,703, 1,679, 1,622 |

A replica at rest takes only full turns.
