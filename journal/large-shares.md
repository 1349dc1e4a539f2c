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

| Files | GiB | A call, ms | A cut, ms | Memory, MiB |
|--:|--:|--:|--:|--:|
| 100,000 | 1 | 0.5 | 12 | 65 |
| 1,000,000 | 1 | 1.7 | 13 | 111 |
| 100,000 | 2,048 | 2.6 | 16 | 146 |
| 10,000,000 | 2,048 | 2.3 | 12 | 188 |

With 4,096 changed blocks left to the cut, and not 2,048, it took 24 to 28 ms. Memory is not flat: the bitmap takes 32 MiB for each TiB.
The removal of a 100 GB file has not been timed.

## Replacing a machine

Under the cold preset, with 0.9 GB stored, the group had two copies for 2.4 s. But the new replica's source had cut no checkpoint since `init`, so it went
back to that one, and replayed the whole log. So `prefill` now ends by having all three cut.

## Still missed

[Bulk copies](bulk-copies.md) goes on with `init`, `export` and rebuilds.
On an overloaded machine, two crashes under the cold preset paused clients for 103 and 188 ms, against a target of 100.

Walking 150,000 cold files from 64 clients takes 16 s, against 3 bare. That is 2.2 ms for each request, of which a warm one takes 1.6. So
the commit is most of it, and no reading ahead can close the gap. [Foreseen reads](foreseen-reads.md#the-other-cold-rows) has later figures for both.
