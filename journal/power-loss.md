# How soon can a group serve again after a power loss?

**Problem.** After all three replicas lost power at the hot load, the audit's clients waited 12 to 17 s from the machines' return. The target is 6 s. Nobody had counted the limit.

## Method

```sh
bench/breakdown power ordinary --apart 2 --after 18 --down 3    # As root, on 32 cores; 80 s
```

It uses [the hot group and the hardware of the other tables](where-the-time-goes.md#method). All three replicas are killed, and their file systems are shut down without a flush and mounted again.
So every cache is cold, and unsynced writes are gone, except those that had reached the device. Times are from the start of the replicas. No run had a reset or a wrong byte.

**The limit** follows from the *age* of the best checkpoint, which is the seconds of log after it. That log must be read from one disk, and run on one core, and the two can overlap. Then the requests that clients have queued must be run.
The running is counted at the live server's cost, though a replay needs only about three quarters of that. The server's memory must be read too, which the table leaves out: here it is 530 MB, or 1.5 s.

## Where the time went

Ordinary hardware, 2 ms apart, on 32 virtual AMD cores that ran nothing else. One run for each column, in this order, within 50 minutes. The machine grew slower meanwhile.

| | dc86395c | f6ce8b3e | eb4de550 |
|---|--:|--:|--:|
| The live server's thread, busy | 47% | 50% | 56% |
| The best checkpoint's age, s | 17.0 | 16.8 | 16.8 |
| **Limit, s** | **10.1** | **10.5** | **11.7** |
| Of that: reading or running; the backlog | 7.8 or 8.0; 2.1 | 7.7 or 8.5; 2.0 | 7.7 or 9.4; 2.3 |
| Starting and opening the log | 0.5 | 0.6 | 0.6 |
| Restoring | 2.7 | 2.0 | 2.2 |
| Replaying | 15.0 | 11.0 | 10.3 |
| The server meanwhile: computing; blocked on cold reads; waiting for the log | 40%; 8%; **52%** | 57%; 14%; 29% | 66%; 20%; 13% |
| The disk until then: MB read; MB written; share of its bandwidth | 3,913; 278; 68% | 3,716; 81; 80% | 3,782; 49; 85% |
| **A primary serves** | **18.1** | **13.8** | **13.2** |
| Connections: half; 90%; last | 19.2; 19.4; **19.4** | 15.1; 15.2; **15.3** | 14.5; 14.7; **14.7** |
| All three are ready | Not in 30 | Not in 20 | 18.1 |
| The longest pause after that first reply, ms | 1,644 | 2,173 | 1,061 |

There is no tail. The replica with the newest checkpoint takes over, and for a second serves almost nobody, since it [waits until clients have acknowledged the old output](../src/replica/README.md#the-servers-clocks).
Then it answers 100,000 queued requests in 0.6 s. The later pauses are uploaders', while both backups still replay from the disks that commits need.

## What each change gave

I did not switch them one by one. Each acts on a phase of its own, so these are the phases' figures from the runs above.

| Change | Why | Gain |
|---|---|---|
| A replay's reads grow to 13 MiB, with two pieces of 1 MiB under way | It read 1 MiB, checked it, and only then asked for more | The log came at about 205 MB/s, and now at 260 to 300, of the disk's 343 |
| They grow to 49 MiB, unless the runtime has just died | The disk idled some 8 ms between two reads | 315 MB/s. It costs up to 150 MiB of memory while the replay lasts |
| The server's memory is read ahead in the disk's order | A restore goes by the server's addresses | 2.7 s to 2.0 and 2.2, of which the disk needs 1.5. It is skipped as far as the image would not fit in memory twice |
| Content that was only written is not warmed up | A replica that missed a warm block loaded every recent upload | About 550 MB of files were read, and now 360 to 430 |
| What arrives is kept in memory for any replica that is behind | Only one that had copied did that. The others read it back from a disk that was writing it | The backups were ready 5 s after the primary. Before, both gave up and copied. In the middle run, one still did |
| None cuts for room while no replica is in step | With `log_size = "1GiB"`, all three cut during their replays | Not measured: in my runs with a small log, the first replica to serve had too little to replay |

Peers' reads are as before, since commits wait behind them. A second request from the protocol would hide the 8 ms without the memory, but its answers could come out of order. A larger read was one line.

**Written content** is warm because it was written, which says nothing of whether it will be read. A miss now loads the 256 KiB around it, which is about what the miss itself costs.
Once the misses add up to all such content, the rest is loaded too. So a server that does read it all pays at most about twice. I first meant to warm up only while the log's reader had nothing to do.
But warming up slows the server's own reads, which leaves the reader idle, which allows more warming up. That was not built.

Loads that I did not tune for, at a quarter of the size on four shared cores, one run each. The disks give 343 MB/s, and each read takes 1 ms.

| A primary serves after, s | Age, s | dc86395c | eb4de550 |
|---|--:|--:|--:|
| The hot preset | 13 | 5.2 | 4.6 |
| The cold preset: 10,000 small files | 17 | 6.2 | 4.9 |

One such pair was worse: 5.7 s for 4.1, with `log_size = "256MiB"` and disks of 195 MB/s. The new build's start took 2.2 s for 0.5, and read some 300 MB more. Both builds read a log of up to 384 MiB whole, and I take it that only the one log was so short.
Its checkpoint was also 1.6 s older.

## The checkpoint's age

Each second of age now costs half a second, so the age decides the rest. The schedule waited for a log of four times the last checkpoint's bytes. But those count every upload, so that never came, and the clock or the log's room decided.
A log of 1 GiB is now enough, if it also has an eighth of its room, and twice what was logged while the last checkpoint was written.

| A quarter of the size, 62 s, shared cores | The best checkpoint's age: mean; worst, s | Written to each disk, MB/s |
|---|--:|--:|
| Disks to spare, before | 11.2; 25.9 | 60 |
| The same, with the new rule | 4.8; 9.4 | 71 |
| Ordinary disks, before (50 s) | 14.8; 28.3 | 56 |
| The same at 6bed1727, with the new rule and the disk's turns | 14.8; 29.3 | 55 |

The second row's build lacked the least size of 1 GiB, which does not bind at full size, and had other changes too. The rule costs quick disks a sixth more writes under heavy uploads, and three times as many cuts.
What those cuts do to the p99 at full size was not measured. Lighter loads and smaller logs are as before. On ordinary disks one checkpoint already followed the other, so the rule changes nothing there.
The last row's run lost power at an age of 24.9 s. Its last connection was answered after 18.0 s, where the limit is 12.3.

## What stands in the way

**On ordinary disks, 6 s is beyond the hardware.** A checkpoint of the hot group has 1.2 GB that are not yet on the disk, and the log leaves 185 MB/s. So it is at least 6.5 s old when it is committed, and 13 s when the next is.
That is 3 to 6 s of reading, and 2.5 s for the memory and the files in use, before the start and the backlog. We measured ages of 10 to 28 s, since a routine checkpoint yields to the log, and the primary's own follows its backup's.

| Option, not built | Would give | Would cost |
|---|---|---|
| The third replica cuts while the primary fetches the second's image | A worst age of 19 s for 28, or 4.5 s less | Twice the checkpoints on backups, and one of them always cutting |
| Each replica reads a third of the log, and sends it to the others | The server's thread becomes the limit: 0.38 s for each second, in place of 0.5 | A new exchange between replicas that have no primary |
| A replay skips output that was acknowledged | Under a tenth of that thread. Its profile is flat: copying is 8%, and hashing 2% | The digests cover that output, and would no longer |
| Start-up does not read a log of up to 384 MiB whole | Up to 1.1 s, and only when the replay is short | [Damage would be found later](../src/log/README.md#on-disk) |
| The primary does not wait for acknowledgments | 1 s | That wait keeps a server's timers from overtaking its clients |

## Wrong guesses

- That cold reads of files were the trouble, since a call took up to 390 µs. They stopped the server for 8% of the replay. For 52% it was waiting for the log.
- That the gigabyte which was read beside the log was needless warming up. Half of it was the server's memory.
