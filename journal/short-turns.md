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

## The primary's thread is the queue

After that, the primary's main thread was still 85% busy at the mean load, and seldom slept. So it gathers by itself, whatever the rule. This is its profile on AMD, in %, from three runs:

| Three sends, each of which runs the lab's router and the peer's TCP, and wakes the peer | Our code | TLS | The C library | Waking the server and the writer | Receiving | Sleeping | The rest |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 28 to 29 | 26 to 29 | 11 to 12 | 7 to 8 | 9 to 11 | 5 to 6 | 5 to 6 | 4 |

Only fewer messages shrink most of that. These switches took turns as above, in two sittings on two machines (d5847b8e and d6ae272c). All have short turns.

| First sitting | Mean load: p50, ms | p99 | Cores | A lone client: p50 |
|---|---|---|---|---|
| As it is | 1.46, 1.31, 1.58 | 2.4, 2.2, 2.4 | 3.78, 3.78, 3.72 | 0.96, 0.94, 1.00 |
| The primary writes its log only every 3 ms | 1.58, 1.38, 1.53 | 3.5, 2.4, 2.8 | 3.64, 3.56, 3.64 | 0.93, 1.02, 1.07 |
| One backup gets its entries every 3 ms | 1.44, 1.56, 1.66 | 2.4, 2.6, 3.0 | 3.19, 3.14, 3.28 | 0.96, 1.05, 1.07 |
| The gateway holds bare acknowledgments for 1 ms | 1.50, 1.38, 1.54 | 2.6, 2.2, 2.7 | 4.04, 3.58, 3.72 | |
| A replica spins while its server runs | 1.62, 1.61, 1.44 | 2.5, 2.8, 2.3 | 3.90, 3.97, 3.99 | 0.92, 0.92, 0.95 |
| The main thread submits writes, [which is unsafe](async-writes.md) | 1.40, 1.34, 1.50 | 2.5, 2.1, 2.5 | 3.47, 3.39, 3.64 | 0.87, 0.94, 0.98 |
| No gap between entries | 1.33, 1.23, 1.48 | 2.2, 2.4, 2.4 | 3.72, 3.63, 3.89 | |
| A gap of 500 µs | 1.58, 1.57, 1.63 | 2.5, 2.7, 2.5 | 3.18, 3.12, 3.55 | |
| **Second sitting** | | | | |
| As it is | 1.43, 1.31, 1.39 | 2.6, 2.3, 2.1 | 3.69, 3.57, 3.61 | |
| No gap | 1.51, 1.39, 1.33 | 2.5, 2.1, 2.2 | 3.67, 3.54, 3.66 | |
| A gap of 600 µs | 1.60, 1.54, 1.62 | 2.5, 2.5, 2.7 | 2.87, 2.75, 2.96 | |
| No gap, and one backup every 1.5 ms | 1.42, 1.38, 1.39 | 2.7, 2.6, 2.3 | 3.26, 3.23, 3.27 | |
| No gap, one backup every 3 ms, and held acknowledgments | 1.47, 1.28, 1.43 | 2.7, 2.3, 2.5 | 3.06, 3.00, 3.11 | |

We took the first sitting's gain from having no gap for real, and the second did not repeat it. So the gap stays. At the hot load, short turns took the cores from 8.23, 8.13 and 8.07 to 7.85, 8.03 and 7.81, and no gap moved the median beyond its noise.

**The third copy in batches** saves a sixth of the cores for at most 0.1 ms, where a longer gap pays 0.2 ms for a fifth. It [had lost before](one-wait.md#what-each-part-gains), when entries were fewer and the primary's thread had time to spare.
Its danger is that a reply then waits for two particular disks. So, as built:

- A hold begins only when an entry is proposed before the last has committed. A lone client never meets one.
- It ends after 3 ms, at 256 KiB, or as soon as an entry has waited 2 ms for its release.
- Each hold that ends late doubles the rest before the next, up to 2 s. So with a slow or distant backup, a slow disk or the hot load, it turns itself off.
- The backup that is held is the one that is not asked for receipts, so it is the farther.

The product then took turns with a copy that holds nothing (641f0580 and 37a7a4ab), by `bench/table --no-bare --warm-up 1.5 --seconds 3 --crashes 4 latency crash`, on 32 quiet AMD cores. The third run's figures with holds were lost, as too much else was printed.

| | No holds | With holds |
|---|---|---|
| Mean load: p50, ms | 1.42, 1.49, 1.57 | 1.50, 1.46 |
| p99 | 2.69, 2.66, 2.94 | 3.01, 2.75 |
| Cores | 3.55, 3.65, 3.70 | 3.10, 3.12 |
| The pause at a crash: median of four, ms | 24, 25, 26 | 30, 30 |
| The worst | 28, 29, 30 | **41**, 31 |

**So a crash costs 5 ms more,** and one of eight passed that row's 40 ms. From the code, the held backup is used to gaps of 3 ms, and probes the primary after four of them, where the other waits 5 ms. It might probe as soon as the other asks for its vote, which is not built.
We kept the holds, since nobody notices 5 ms at a crash, and every group pays for its cores all day. An idle group never holds. A crowded machine has not been measured: its trips pass 2 ms, so holds should stop there, and save nothing.

With `poll` the cores are spent anyway, and holds only cost: in the first sitting they and held acknowledgments gave 0.97, 1.18 and 1.11 ms, against 0.96, 0.90 and 1.00. They are now off there.

**The 5 ms were later traced to the usual gap,** which counted messages. It now counts entries, so the held backup probes after 5 ms, like the other. In the log's simulation a crash beside holds took 21 ms, and now takes under 20, as without them.
Bringing that backup level at the vote would not have helped, since it refused the vote until its own probe had failed.

## The other targets, at 641f0580

On that machine, which was slower than the others. One run each, unless stated.

| Command | Result | Target |
|---|---|---|
| `bench/table latency-poll`, two runs | p50 1.14 and 1.04 ms; p99 2.66 in both | 0.8; 1.5 |
| `bench/peers --turns 3 --seconds .4`: a put | 1.40, 1.39, 1.30 ms; with `poll` 0.64, 0.64, 0.68; etcd 1.44, 1.54, 1.35 | Half, with `poll`: **met** |
| A save | 10.8, 10.5, 11.7 ms; with `poll` 5.2, 5.5, 5.7; diod on GlusterFS 14.6, 13.5, 13.6 | Half: met only with `poll` |
| `bench/table download-memory` | 2,000 MB/s | 3,000 |
| `bench/table redis` | 210,000 a second | 440,000 |
| `bench/table --crashes 1 crash-thrice-hot-memory` | No reset or wrong byte, but **a pause of 2.0 s,** with both backups' servers behind | 250 ms |

Under Redis on Intel, the server's thread is 97% busy at 230,000 a second, and Redis itself is 43% of that. So 440,000 leaves 0.5 µs a request for the runtime, which takes 2.4, with no function over a tenth. The primary's thread is at 89% and the relay at 72%, so both would have to halve too.
At the hot load the server's thread is 60 to 70% busy on these machines, so three times that load leaves it nothing to catch up with.

## What stands in the way

A lone request takes 0.95 ms on these machines: ten wake-ups of cold threads, and a flushed write of 0.3 ms. A median of 1.1 ms at the mean load would leave 0.15 for all queueing, on a disk that takes three replicas' flushes in turn.
We found no hand-off that can go safely. The server's run [cannot overlap the write](polling.md), and the write needs another thread because ext4 may block on a file's date.
