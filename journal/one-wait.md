# One write and one wait for each request

**Problem.** A request waited for its entry to reach two disks, then for the server, then for the
server's digest to reach two disks. Timestamps put those two writes at 1.7 of its 2.7 ms. The digest had
files, a thread and a flush of its own, and was written even for entries that let nothing out.

[The model](one-wait-model.md) says why the change is safe, and [the table of steps](data-path-steps.md)
what it gained beside the others. This entry is about the choices within it.

## What was built

1. **A digest is a record in the log's frames.** It rides with the next entry, and has a write of its own
   only if its entry had output or opened an epoch. A backup's report leaves in the same TLS record as its
   news of the write.
2. **An entry runs once two replicas hold it in memory.** A follower knows that on receipt. The leader
   asks one follower for a receipt.
3. **The write waits for the server**, for 2 ms at most, and not at all for 256 KiB or a server that lags.
4. **Whatever could be seen waits for the commit, in one class.** `Effects` applies an entry to the table
   of connections only then, on every replica. We first meant to let backups apply it early, since they
   send nothing. That saves a queue, but a reader would have to know the role to know what the table means.

The leader's separate message about its disk and its commit is gone. Both ride on the next entry, and on
beats.

## What each part gains

diod at the mean load, every reply checked, on a 32-core virtual machine that ran nothing else. Three runs
of 3 s, in turn, with the switches of commit a23e433. In the first run the host held our processors back for
26 s of 108, so it is shown apart. Each cell is p50 / p99 in ms, and cores.

| Variant | Second run | Third run | First run |
|---|---|---|---|
| 0.2.0 | 2.43 / 4.99, 3.89 | 2.75 / 5.25, 4.07 | 3.78 / 8.58, 3.85 |
| **As built**, but with receipts from both followers | 1.41 / 2.66, 2.85 | 1.49 / 2.75, 2.99 | 1.79 / 5.82, 3.13 |
| The write does not wait for the server | 1.60 / 2.98, 3.08 | 1.68 / 2.94, 3.05 | 1.84 / 3.62, 3.22 |
| No receipts: the primary runs an entry once a backup has written it | 1.55 / 3.04, 2.86 | 1.54 / 3.39, 2.85 | 3.07 / 8.13, 2.97 |
| Gathering for 200 µs, not 400 | 1.31 / 2.40, 3.27 | 1.41 / 2.98, 3.34 | 1.39 / 3.33, 3.42 |
| Gathering for 800 µs | 1.68 / 3.10, 2.31 | 1.74 / 3.26, 2.37 | 2.08 / 4.67, 2.55 |
| One backup in batches | 1.58 / 3.07, 2.52 | 1.74 / 3.65, 2.68 | 1.70 / 3.36, 2.64 |
| The same, gathering only until the last entry has run | 1.55 / 3.10, 2.60 | 1.71 / 3.36, 2.73 | 2.34 / 4.99, 3.06 |
| The same, with no gathering | 1.49 / 2.94, 2.88 | 1.65 / 4.22, 2.95 | 2.82 / 7.55, 3.02 |
| Each replica and its server on one processor | 1.52 / 3.65, 2.60 | 1.58 / 4.22, 2.61 | 2.53 / 8.06, 2.83 |

So holding the write back is worth 0.19 ms, and receipts about 0.1 ms. Asking only one follower for them
(544b01c) removes one message in six between replicas. Its gain was smaller than the noise: 1.50 and 1.28 ms on
2.90 and 2.65 cores, against 1.36 and 1.38 ms on 2.77 and 2.79.

**One backup in batches lost.** A reply needs only one backup, so the other got its entries every 4 ms, or
at once when a reply was 1.5 ms late. We expected a third of the wake-ups to go for nothing in return.
But a reply then waits for two particular disks, not for the first two of three. Simply gathering longer
buys the same cores for the same delay, with no new rule.

**One processor for a replica and its server lost.** A hand-off there takes 9 µs there and back, against 94-115
between two. But the threads then queue behind each other, and p99 rose by a third or more.

## What is left

A trace of every wake-up, system call and disk request shows that no wait is ours any more but the
gathering. What remains is the price of waking a thread on an idle processor of this virtual machine: 37-54 µs
until it runs, and about 40 µs of CPU between the two sides.
The trace itself slowed the run, so the rows are approximate.

| On a request's path | µs | From |
|---|---|---|
| Gathering: 280 for an entry's first request | about 170 | The stage's histogram; the mean for all is an estimate |
| Nine wake-ups: gateway, primary, backup, its server, backup, the kernel's writer, backup, primary, gateway | 400 | The trace's medians |
| The tenth, of the client | 30 | The same |
| Five sends and two hand-offs, 15-30 each | 160 | The same |
| The write and its flush, on a disk that three replicas share | about 270 | The disk's stage, less the server's stages and two wake-ups |
| The server, for an entry of three requests | 130 | Its thread's CPU, less system calls |
| TLS, TCP and the cores, over six turns | about 170 | The same, for the main threads |
| Sum | about 1,330 | Measured p50: 1,280-1,500 |

The check on that account is to take the wake-ups away. With every loop polling (10c811a), p50 was 0.90 and
0.86 ms, and with no gathering too, 0.78 and 0.58. That takes 8.4 cores, twice 0.2.0's, so it is not built in.

The skeleton that set the floor of 0.75 ms has no server, so it lacks two of those wake-ups and the server's time. It also
submits its writes from its main loop, which [a stalled disk would stop](async-writes.md).

Time and cores trade against each other through the gathering alone: 800 µs meets the target of 2.4 cores,
and no length meets 1.0 ms. We kept 400, since a request's time comes first.

Profiles of the main threads are flat. TLS takes 24% of the primary's time outside the kernel, and copies 7%.
Nothing else has more than 3%.

## Wrong on the way

- **We took the disk for the limit**, since its stage was the longest. With all state in memory and one backup
  in batches, p50 was still 1.17-1.33 ms. That stage includes the wait for the server.
- **A later digest no longer covers an earlier one.** We saw that only while writing the note's format,
  and the model confirmed it.
- **An entry that reaches back cannot run early.** A Kill rewrites entries that are committed, so its
  effects would have passed the test for the commit. Kills and Abandons wait for their own.
- **Downloads stayed at 715-820 MB/s with no thread busy.** The primary let only 256 KiB queue for a gateway,
  which kept the lanes waiting. With what the link carries in 2 ms, up to 1 MiB, they reached
  1,490-1,670 (two runs each). 4 MiB gave 1,340.
