# A thin server thread

**Problem.** diod was a fifth of its own thread. The rest was ours, and limited a group to about
1,000 MB/s of upload. Three volumes' write-back also competed with three logs for one disk.

Figures are from a 32-core virtual machine (AMD Zen 5) whose speed drifted by up to 40% between
sittings, so compare only within a row or table. Each is one run of 1.5 to 6 s unless stated. The thread's
time is from `/proc/PID/schedstat`, averaged over the three replicas.

## The floor

| For 60 KiB, µs | |
|---|---|
| XXH3 of each block, from the server's warm buffer | 1.5-1.9 |
| `memcpy` to cold memory; with stores that bypass the caches | 3.7-4.0; 2.5-3.0 |
| `memcpy` from cold memory; from warm | 3.3-4.2; 1.0 |
| Waking a thread, for comparison | 19-26 |

So a file write need cost only 4 µs, and **hashing stays on the thread**. The digest must be ready when
the entry ends, so a helper would be woken and waited for in each entry, to save 1.5 µs a request. The same
holds for output. Neither was built. The digest now takes the blocks' own hashes. For part of a block it hashes
the bytes written, since the rest may hold a mapping's stores, which replicas write back at different times.

## One ring for writes and reads

Blocks get their addresses and hashes at once, as before, so the tree, the count of free space and the cut
are unchanged. Only the bytes wait, in a ring of 32 MiB. Its older half is closed, 2 MiB at a time, and a
helper writes that in order. An open block is overwritten in place, and dropped if it has been freed. A cut
only closes the ring. Whoever needs a chunk written takes a turn at writing it, so a failed helper blocks
nobody, and a checkpoint meets the same error. At the mean load the helper wakes ten times a second.

A block in the ring was hashed as it came in, and is not checked again. Others are read straight into the
server's buffer and checked there, and are kept only when read twice within half a lap.

| The server's thread, µs a request, state in memory | Before | With the ring (fa99323) | With [one buffer](one-buffer.md) and all below |
|---|---|---|---|
| Upload | 63 | 44 | 32, good for 1,860 MB/s |
| Download | 45 | 39 | 22, good for 2,750 MB/s |

The download's files fit the ring. In `volume-bench hot --files 1000`, whose 500 MiB do not, an unaligned
read of 64 KiB takes 22 µs as before, and a write 26 for 46. In `volume-bench checkpoint`, a cut after 1,000
and 10,000 changed files takes 0.12 and 0.28 ms, against 0.42 and 0.36 (medians of five). The helper costs 0.36
of a core for each GB/s, about what the thread lost.

Overwriting part of a stored block still reads it, unless it is in the ring. Putting that off needs a mask of
bytes and a late hash for each block, and pays only when the read is cold.

**The first version (98908d4) made downloads slower,** 82 µs for 58. GCC turned a copy of exactly one block
into `rep movsq`, which crawls when the two sides are aligned differently, and diod's buffers are. It was half the thread.

## When to write back

Upload on one disk for all three replicas, in two sittings:

| The volume's file is written | MB/s | Disk writes for each byte |
|---|---|---|
| Back every 100 ms, as before | 325 | 5.5 |
| Directly, with `O_DIRECT` (49ea319) | 209 | 5.9 |
| Back after 5 s without change, with at most 256 MiB waiting (98908d4) | 341 | 3.9 |
| The same with no bound | 470 | 3.5 |
| *Second sitting:* 5 s and 256 MiB | 347 | 4.0 |
| **After 1 s, with at most 1 GiB waiting** | 590 | 3.5 |
| **And freed blocks are used again first** (d98b18d) | 602, 649 | 3.5, 3.3 |

Three of those writes are the logs'. Direct writes lose because the page cache is what absorbs overwrites: the
upload cycles through 250 MB, and a ring that large would be memory that Linux cannot take back.

I first bounded the waiting bytes, because Linux flushes all of a dirty file about every 30 s, in front of the log.
That bound was just under what the upload cycles through. A short age bounds the same thing better: about a second's
writes wait, and the log has just shown that the disk takes those in less. The test machine flushes only every
600 s, so that burst was not measured. Data that is never overwritten is still written once, a second later.

The price is a longer checkpoint, in the background: 254 ms for 36 in `volume-bench hot`. At the hot load,
waiting 5 s took the disk from 1,219 to 996 MB/s, and p50 / p99 from 4.7 / 14 to 4.1 / 20 ms.

## Small requests

27b97fe remembers 32 of the server's mappings for 4, prefetches a woken thread's record and stack, skips the x87
restore when nothing differs, and allocates less. Together they took the thread from 43.2 to 41.4 µs a request at the
mean load, and from 3.21 to 3.13 under Redis, which is within the noise. The walk of the mappings, 2.3%, left the profile.

| What is left | Mean load | Redis |
|---|---|---|
| The server's code | 19% | 50% |
| The kernel, mostly sleeping and waking the replica | 36% | 4% |
| Ours | 44%, with nothing over 4.5% | 45%: 12% entering and leaving calls, 8% prefetching |

At the mean load the thread sleeps 2,000 times a second and wakes to cold caches. At the hot load the same
code takes 23 µs a request, though more of them are large. I guessed that it moved between cores, but it did so 7
times in 3,000 wake-ups, and pinning it changed nothing. Only fewer entries would.

Redis takes 2.8 µs, where twice bare needs about 2.3. Two of its 4.3 calls a request read the clock. A second way
in for those, which saves no vector registers, might gain 3%, and would repeat the scheduler's rules. It was not built.

## Winning back what the fixes cost

[These](cost-of-safety.md) were slower than in 0.2.0.

| | Change | 0.2.0 | Now |
|---|---|---|---|
| A patched call, ns, two sittings of three runs | The look at the vector registers has half as many steps in series, and blame is noted at switches | 92-108; 70-107 | 82-119; 73-101 |
| `fork`, µs, likewise | Helper threads' stacks stay out of forks. A call site is patched at its second use, so a child no longer patches `exit` | 803-940; 903-955 | 688-845; 725-813 |
| A new `smbd` session, ms of CPU, two sittings | The same | 16.4; 21.3 | 17.8; 20.4 |
| An idle runtime, % of a core | The meter ran `mincore` over all the heap's reserved addresses; the heap is now a memfd, which knows its size. Write-back sleeps longer | 0.07 | 0.06-0.09 |

An idle replica still spends 0.1% of a core on reading its host's limits.

## Towards 15 µs at the hot load

Twice the hot load wants 15 µs a request, and the thread took 19 to 21 on that day's host. **That target is missed:** it takes 18.5, or 17.8 at twice the load.

The host's speed drifted by half between runs, which hides any gain of a few percent. But all three replicas run the same input at the same time. So
each change was switched on in one backup alone (9c639c1), and its thread's time compared with the mean of the other two. With nothing on, it took 3% more than they.
One run of 5 s each, on eight CPUs that other work shared:

| Switched on | Against the other two | |
|---|--:|---|
| One batch of prefetches for all that a turn has woken: stack, buffer, thread pointer, descriptor | -1% | Kept |
| That, and whatever their saved registers point to | -3% | Kept |
| Output is hashed as it is written, not at the entry's end | 0% | Dropped |
| That, and it is copied past the caches | 0% | Dropped. The primary's links would read it from memory |
| A direct table in front of the map of streams | -1% | Dropped. The look-up's share of the profile stayed 1.4% |
| The newest objects stay out of the map of objects | 0% | Dropped |
| The server's heap on huge pages from the start | -2%; Redis -1% | Dropped. It [inflates sparse memory](bugs/huge-pages-inflate-sparse-memory.md) |

Loading a socket's waiting thread a few sockets ahead is kept too, and was not timed alone. On a quiet machine it, the first three rows and the sixth together gave 18.5 µs against 19.1 and 19.6.
At twice the load they gave 17.8 against 18.8 and 19.0, and the group carried 51,500 requests/s, with 312 MB/s in and 515 out.

I guessed that the thread paid mostly for waking, but it takes the same with 400 wake-ups a second as on a quiet machine. It waits for memory. Each request
streams about 40 KB through a second-level cache of 1 MiB, so nothing of a connection, or even of the volume's upper index, is there when it is next needed.

| What is left, from 21,000 samples with all but huge pages on | % | µs of 19 |
|---|--:|--:|
| diod and its C library | 24 | 4.6 |
| Copies: input, stored blocks, the ring, output | 15 | 2.8 |
| The rest of `pread`, mostly finding pages | 6 | 1.1 |
| Hashes | 5 | 0.9 |
| Sleeping, waking the replica, interrupts | 5 | 0.9 |
| The runtime, TCP and the volume | 45 | 8.7 |

In the last row, page walks for woken threads take 2%, the set of warm blocks 1.5%, and no other line of code over 1.4%. The hottest forty, mostly single loads, make half of it.
A fifth less needs fewer bytes through the cache, such as sending stored blocks by reference. diod reads into its own buffer, so that would need page tricks that cost more than the copy.

`stat` in `build/file-calls-bench` seemed to have gone from 650 to 1,580 ns. That program reads the server's clock, which counts the waits between the entries of
`understudy check`, and [fair rounds](fair-rounds.md) gave it twice the entries. Its calls summed to 1.8 s in a run whose replay took 0.97. Asking whether each inode on a path is warm is real, and 7% of that run.
