# Checkpointing the server's memory

**Problem.** A checkpoint needs the server's memory as it was at one entry, and must not pause clients
for 25 ms with a 1 GB heap. Writing that takes 0.3 s or more. All figures here are from a machine with
one to four times more work than processors, so they are ranges.

## Fork

The first version (5a8fe01) encoded the runtime's state and then forked every carrier. The frozen copy
reads its own page map and hands over the pages that are its own and not zero; the volume skips those
whose hash is unchanged. Tracking dirty pages instead would need soft-dirty bits, which this kernel
lacks, or a `userfaultfd` newer than Debian 12's. I expected a fork to take 1 ms for each GB on huge
pages, and so the job to be done. It was wrong for each of three servers, for a different reason.

## Redis: huge pages do not last

With a 1.3 GB heap under load, cuts took 14–33 ms. Only 100 MB was still on huge pages: the first write
to a frozen huge page splits it, and nothing joins it again. Now a helper that shares the server's
memory collapses them after each checkpoint (d99477e). 1.25 GB stayed huge, and 39 cuts took 2.3–8.4
ms. It does not do so while a forked relative lives, because each would get its own copy.

Even with no checkpoint, only 10% of a busy Redis was on huge pages, as jemalloc gives back a few pages
at a time. A random pointer chase took 166–176 ns on small pages and 30–145 ns on huge ones. So
discarding part of a huge page now clears it instead (aad1da2): 94% huge, and 126 MB resident instead of
81. Huge pages are not free here: first touching memory took 7–16 µs for each 4 KiB with them and 3.8
without, so a growing heap stalls for a few milliseconds at a time.

## diod: threads cost more than bytes

With 3,125 threads and only 150 MB, cuts took 37–76 ms: 9–32 to encode, and then 28–50 to fork. A small
program with the same layout showed where that goes:

| Fork, ms | 3,125 stacks | 9,400 stacks |
|---|---|---|
| 8 MiB stacks, guards as mappings | 26 | 93 |
| Guards as marks in the page table | 18 | 51 |
| Stacks left out of the fork | 6 | 22 |
| 256 KiB stacks, guards as marks | 4 | 17 |
| Write-protecting all stacks instead, in one call | 10 | 29 |

Each 8 MiB stack has a page table to itself, and anything that visits them all costs at least 3 µs a
thread. Guards are now marks where the kernel has them, and the supervisor encodes while the carrier
forks. Cuts take 15–27 ms.

Smaller stacks would change the server. Write-protecting idle stacks ahead of the cut would shorten it,
but costs more processor time in all, and needs a phase before the cut.

## Parking the stacks

`mremap` moves page tables a gigabyte at a time. In a small program with 9,400 stacks, moving them all
aside and then forking took 0.2 ms, where the fork alone took 38–41. So the cut now parks them
(91d7fd3). A fault, or the runtime's check of an address, brings 2 MiB back after copying it; the
checkpoint's writer copies the rest through `/proc/self/mem`. The state is encoded on three threads.

| diod, state in memory, old and new in turn | Primary's longest cut, ms | Clients' worst pause | p99 |
|---|---|---|---|
| 19,000 connections at the mean load's rates, a cut every 6 s, forked | 119, 144 | 141, 171 | 52, 79 |
| The same, parked | 33, 41 | 35, 43 | 6.0, 5.5 |

Under the hot load the cut fell from 40 ms to 11–16, and I expected the clients' pauses to follow. They
rose, to 500 ms and more, though on a machine that was busier than before. A profile of one checkpoint
showed why: the server's thread spent over 200 ms in `mremap` during the next three seconds, and more
in faults, to save a fork of 35 ms. A slice costs 25 µs to move by itself, is moved in two steps, and
competes with the writer for the address space's lock. Spreading work out helps only a thread that has
time to spare, so stacks are parked only if the server was idle half the time (6d387b1), and [later](peak-rejoins.md) three quarters.

What remains of the cut, at 9,400 threads, is 3 ms to list the mappings and then 7–12 to encode. It
still grows with threads, at a quarter of the rate. It also grows with the bytes that connections hold:
48 MB of backlog once took 113 ms, on pages that were touched for the first time.

## Samba: a process for each client

Forking all carriers in the cut took 177 ms with 200 clients and 1,750 ms with 1,000. But a process
that has not run since the cut still is as it was. So each now forks just before it next does
anything, or when the writer reaches it (9a9b18c), and its encoded list of mappings is kept until it
changes.

## Redis's 34 ms

`bench/recovery pause` had shown a worst pause of 34 ms beside a cut of 3 ms. With the same 1 GB heap
and the state in memory, 25 s with 4 cuts on the primary and 29 on the backups gave a worst pause of
7 ms while measuring, and 20 ms while all connections verified their state at the end. So the cut and
the faults after it are not the cause. That leaves the disk, which three replicas share in the lab, or
the busy machine of that day; I did not tell them apart.

## What is left

Shared memory is not frozen by a fork, so it is [written during the cut](bugs/checkpoint-of-shared-memory-starves-the-server.md).
Pages that forked processes share are stored for each of them, but [shared again](bugs/forked-workers-cannot-be-restored.md) after a restore.
New memory [no longer starts on huge pages](bugs/huge-pages-inflate-sparse-memory.md).
