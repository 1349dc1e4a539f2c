# What grew with the size of a share?

A review of the code found work on the server's thread that grew with what is stored. In that earlier trial, copying the bitmap alone took 117 ms of each cut at 4 TiB.

| What grew | Now | Options that lost, none of them built |
|---|---|---|
| A cut copied the bitmap | Copies share chunks of 1 GiB, until one changes | A compressed bitmap: a new library, and a scattered one is still copied |
| The allocator searched from block 0 after each cut, and put new files into every gap | A count for each 4 MiB, by which it passes over those with under a 32nd free | Going on from where it was: the file's end would never fall out of use |
| All clean metadata was dropped at once, and a cut sealed up to 128 MiB | A clock's hand seals and drops a few blocks at a time. They go out through the ring of content | A list by age: two more pointers to change at each of nine levels |
| Removing a file read all of its index, at 1 ms for each MiB | The room is credited at once. The blocks go 64 MiB in each entry, once the log says that their index is loaded | Having the caller do it in shares: the last reference often goes in a destructor, which cannot park |
| One bad block had a replica read all that it stores | Above 4 GiB it drops that block, and copies what differs | Mending it while the server waits. That is better, but needs a way from the runtime to the peers |
| A rebuild's source read one run at a time: 8.8 MB/s from overwritten files on a disk with 1 ms reads | It starts all 128 blocks of a request at once: 167 MB/s, with a worst pause of 58 ms. The target is 200 | |
| A new machine copied everything while the group had two copies | `prefill` copies first | A fourth member that does not vote. Every part of the log assumes three |

## Figures

`build/volume-bench growth` makes 50,000 random changes between cuts. Its files are mostly empty, and the terabytes are only marked as used.
These are the worst processor times, in one run each on a busy machine.

| Files | GiB | A call, ms | A cut, ms | Writing it, ms | Memory, MiB |
|--:|--:|--:|--:|--:|--:|
| 100,000 | 1 | 0.7 | 13 | 18 | 65 |
| 1,000,000 | 1 | 0.6 | 11 | 22 | 109 |
| 100,000 | 2,048 | 0.6 | 10 | 37 | 86 |
| 10,000,000 | 2,048 | 0.9 | 16 | 69 | 127 |

With 4,096 changed blocks left to the cut, and not 2,048, it took 24 to 28 ms. The step in memory at a million files is the cache of metadata, which is then full.

The bitmap first took 32 MiB for each TiB. A chunk at rest now keeps only the edges of its runs, and the allocator passes over a crowded one whole.
That alone took the third row from 146 MiB to 86, its call from 1.6 ms to 0.6, and its writing from 49 ms to 37. A chunk is unpacked again when it changes,
so random overwrites of all of a store, which this benchmark does not make, would bring the memory back.

Freeing a file of 100 GiB takes 0.6 to 0.8 s in all four cases, in shares of at most 0.8 ms. In the lab, under the mean load, `rm` of a preallocated one
paused the others for 60 ms (`bench/table huge-file`, on a sparse image).

| The review's other rows | Now |
|---|---|
| `fallocate` wrote zeros | [It does not](bugs/fallocate-wrote-zeros.md). `SEEK_HOLE` read all of a file's index, and now reads one path if it has no holes |
| A folder's path was found by searching each parent | The name that was last looked up is tried first |
| The replica's main loop parses the manifest | It is [now small](#the-manifest) |

## Replacing a machine

Under the cold preset, with 0.9 GB stored, the group had two copies for 2.4 s. But the new replica's source had cut no checkpoint since `init`, so it went
back to that one, and replayed the whole log. So `prefill` now ends by having all three cut.

`bench/table replacement` times it under the mean load, from the old machine's crash until three are ready: 2.0 s with almost nothing stored, and 2.5 s with 3 GB,
in one run each. The worst pauses were 41 and 44 ms.

An interrupted first copy harmed nothing, but began again. It now saves its tree after each GiB, under another name than the manifest. As a manifest with no
group it would have needed less code, but `export --state` would have written out its missing blocks as holes.

## The manifest

It listed every gap, and was written whole at each checkpoint and parsed by each reader: 3 MB at 2 TiB with one block in a thousand free, and ten times that with one in a hundred.

| Option | Verdict |
|---|---|
| A block in the store for each chunk of the map | Not built. Scattered overwrites change every chunk, the map would have to list itself, and it would have one copy |
| One base file, and the changes since in the manifest | Not built. Each checkpoint would write all earlier changes again |
| **Changes gather in the manifest, and then become a layer, which swallows those under twice its size** | Chosen. The map is their exclusive or, so an old manifest is simply one with no layers |

The same benchmark, before and after, in one run each on a busy machine. It now makes one more checkpoint, before the changes, which writes the whole map. That took 12 to 60 ms, and is not in the column.

| Files | GiB | Writing a checkpoint, ms | Most memory, MiB | In use at the end, MiB | Manifest, KiB |
|--:|--:|--:|--:|--:|--:|
| 100,000 | 1 | 19, 21 | 65, 65 | 62 | 8 |
| 100,000 | 2,048 | 39, 22 | 86, 72 | 69 | 8 |
| 1,000,000 | 1 | 107, 122 | 109, 113 | 103 | 16 |
| 10,000,000 | 2,048 | 86, 62 | 129, 133 | 108 | 16 |

So terabytes no longer cost a checkpoint anything, and take 7 MiB. The last row ran in memory, and the others on a disk that they shared. I did not find why the third row's writing took
five times as long as in the earlier table, with either program. The step in memory is the cache of metadata, which 100,000 files do not fill. The peak of the last row did not fall.
Scattered overwrites of all of a store would still take 32 MiB for each TiB and each checkpoint that is held.

In the lab, beside the mean load on eight shared cores, the others' worst pauses for a file of 100 GiB were 28 to 92 ms in four `fallocate`s, 13 and 17 in two `truncate`s, and 39 and 93 in two
`rm`s (`bench/table huge-file`). I changed nothing for that: the earlier 137 and 302 ms were on an overloaded machine.

## Still missed

[Bulk copies](bulk-copies.md) goes on with `init`, `export` and rebuilds.
On an overloaded machine, two crashes under the cold preset paused clients for 103 and 188 ms, against a target of 100.

Walking 150,000 cold files from 64 clients takes 16 s, against 3 bare. That is 2.2 ms for each request, of which a warm one takes 1.6. So
the commit is most of it, and no reading ahead can close the gap. [Foreseen reads](foreseen-reads.md#the-other-cold-rows) has later figures for both.
