# A rejoin on ordinary disks holds up uploads

**Open.** A model tester found it with `bench/breakdown lab ordinary`, at 9d61501a. [The table](../where-the-time-goes.md) has the figures.

Under the hot load, with disks that take 2.2 times the input, a replica crashes and returns. No client should wait for more than 150 ms.

| Seen in five rejoins at full size | |
|---|---|
| The longest wait, without the client's own BBR | 382 to 1,205 ms, mostly for uploaders. With disks to spare it was 16 ms |
| A hand-over for "its disk is stuck", with no disk at fault | In two of the five, and twice on separate machines with capped disks |
| The copy of a share of 4 GiB | About 55 MB/s, of 185 that the disk has to spare. It had not ended after 75 s |

Nothing was lost or wrong. The primary's log blames its own disk. We suspect that the log's writes queue behind a checkpoint that is written without rests, and that a copy
takes the disk's usual queue of 10 ms for its own, and so keeps one request under way. Neither has been traced.

`tests/cluster/test_ordinary_rejoin.py` is the expected failure, at a quarter of the size. It covers the wait alone.
