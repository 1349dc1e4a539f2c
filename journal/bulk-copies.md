# How do `init`, `export` and a rebuild come near the disk's rate?

`init` and `export` made every call on one thread, and a rebuild from overwritten files reached 167 MB/s of its target of 200.
Unless it says otherwise, each figure is one run on four cores of a machine whose load average was 50 or more, so only large steps mean anything.

## `init` and `export`

The volume has no locks, and should get none: the server's thread would pay for them. But 70% of the processor time of these copies is in the host's calls.
There are several for each file, and on a cold disk a wait in each. So one thread keeps the volume, and others make the host's calls, in lots.
Their results are taken in order. So inode numbers do not depend on timing, and all that is reported comes from one thread.

| Change | Measure | Before | After |
|---|---|--:|--:|
| Threads for the host's calls, and the next row | `init` of 500,000 files in one folder, s | 19.6 | 10.6 |
| A name is appended to its bucket, which was decoded and encoded whole | `volume-bench bulk`, a million files: image; import, s | 8.7; 10.0 | 5.7; 8.3 |
| Threads for the host's calls | `export` of 500,000 files in one folder, s | 11.6 | 6.9 |
| The fetcher's cache is a flat table of views into the answers. It was a linked one, with a copy of each block | `export` of 2 GiB in four files, s | 4.5, 5.0 | 2.0, 2.2 |
| A walk that has needed half of 128 inodes fetches the next 128 | `export` of 25,000 folders with one file each, s | 6.7 | 2.6 |

In seconds, beside `cp -a`. `init` counts until three replicas are ready. The target is 1.5 times `cp -a`.

| Row of `bench/table` | On | `cp -a` | `init` | `export` |
|---|---|--:|--:|--:|
| `million-files` | tmpfs | 20.5 | 24.6 | 20.5 |
| The same files by hand, at a quieter time | ext4 to tmpfs | 25.5 | 14.1 | 13.3 |
| `huge-folder` | tmpfs | 9.1 | 10.6 | 6.9 |
| `deep-trees` | tmpfs | 8.1 | 3.6 | 2.6 |
| The files of `large-files`, by hand | ext4 | 1.4 | 7.0 | 2.0, 2.2 |

Large files miss it. The lab's three replicas share one disk that takes 1.3 GB/s, so their 6.4 GB need 5 s of the 7. The two transfers took 4.0 s.
In a profile of that `init`, the program's largest items were copying memory (9%), waking threads (8%), copying out of the kernel (5%), hashing (4%) and the search for the cluster's key (3%).

Wrong guesses:

- That threads would speed up large files and small folders. Alone, they made both slower: 4.9 s against 3.4, and 6.7 against 5.2. A third of the first
  was in one hash table, and the second waited for two round trips in each folder.
- That a fast disk is the plain case. This machine's ext4 has no journal, and so searches past inodes that were lately freed. An export that followed the removal of
  `cp`'s copy took 164 s for that reason. The benchmark now removes nothing until it ends.
- That losses could be returned when the walk ends. The last lots are still under way then, and the test of awkward trees found their losses unnamed.

Two writers can also cost each other a file: one that will never fit takes the last room for a moment. So an item that finds none is tried again alone.

| Not built | Why |
|---|---|
| io_uring for the host's calls | It has none for owners, modes and times, or to list attributes |
| A volume for each thread, joined at the end | Hard links and inode numbers would have to be agreed, to spare a thread that is not the limit |
| Sending to the backups during the import | A transfer needs a checkpoint. Both take 4 s of the 14 for a million files |

## Rebuilds

`bench/table cold-rebuild`, on eight cores: 256 MiB that were overwritten in pieces of 4 KiB, on a disk with 1 ms reads, under the mean load.

| | MB/s | Worst pause, ms |
|---|--:|--:|
| Blocks in the file's order, 128 reads at once | 135 | 36 |
| The sink sorts 1 GiB at a time by the source's addresses, and hashes each block once, not twice | 247 | 62 |
| The source also reads 4 MiB ahead of requests that are dense | 524, 382 | 27, 31 |

The cost is that a copy is as scattered as its source. Before, a rebuild put each file in order. All three replicas run the same overwrites, so that
never lasted, and reads must cope with it anyway. A file of over 8 GiB that is scattered evenly is still copied at the disk's rate of random reads.

| Not built | Why |
|---|---|
| Starting the reads of all 16 requests in flight | During a rebuild every commit needs the source's disk. On one with 3,000 reads a second, 2,048 in its queue are 0.7 s |
| Storing in the file's order all the same | The sink's writes are then random, or a whole lot must wait in memory and go out at once |
| Copying the store's file as it is | It can be checked only afterwards, by the same random reads, and cannot go on from another peer |
