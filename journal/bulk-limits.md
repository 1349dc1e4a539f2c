# What holds bulk back

**Problem.** The aims were 1,500 MB/s up and 3,000 down, from about 900 and 1,700. We expected sealing on the main thread, and the hand-offs to the lanes, to be in the way.

## Trials

The switches of commit 51ed5330 took turns within a run, with state in memory, on 32 virtual Zen 3 cores that ran nothing else. [The faster cipher](cipher.md) does not apply there.
Each cell has three runs, of three turns each. The last columns are the middle run's.

| Upload, 32 connections | MB/s | Cores | Primary's main thread, % |
|---|---|--:|--:|
| As it is | 947, 889, 933 | 12.4 | 91 |
| A thread seals and writes large frames | 975, 948, 925 | 12.9 | 85 |
| Two such threads | 1,015, 948, 959 | 13.5 | 88 |
| A connection for each 200 MB/s of a link, not 400 | 964, 925, 905 | 12.5 | 91 |
| The gateway's queues hold 3 MiB, not 1 | 923, 904, 929 | 12.3 | 91 |
| Entries that are not full wait 600 µs | 930, 897, 905 | 12.2 | 90 |
| Two sealing threads, frames of 512 KiB, more connections and the longer queues | 973, 895, 954 | 13.4 | 88 |
| Those, and entries of 512 KiB | 977, 904, 958 | 13.7 | 87 |
| Those four, and lanes poll for 200 µs | 954, 895, 955 | 16.3 | 85 |
| And main loops poll too | 973, 870, 946 | 16.7 | 95 |
| As it is, with 128 connections | 1,065, 1,018, 1,050 | 16.4 | 95 |

| Download | 32 connections, MB/s | 128 connections | Server's thread at 128, % |
|---|---|---|--:|
| As it is | 1,793, 1,735, 1,731 | 1,979, 1,989, 1,995 | 86 |
| Entries wait 600 µs, which halves their number | 1,806, 1,775, 1,770 | | |
| Lanes poll | 1,756, 1,769, 1,743 | | |
| The gateway's queues hold 3 MiB | 1,622, 1,566, 1,646 | 2,307, 2,424, 2,338 | 98 |

Both guesses were wrong. Polling lanes and loops gain nothing, so wake-ups are not the limit. Two sealing threads gain 3 to 7% for 9% more processor time, and raised the hot load's median from 3.9, 4.1 and 3.9 ms to 4.4, 4.3 and 4.8.
That is [the fourth time](sealed-sectors.md#trying-to-win-it-back) that they have not paid, so sealing stays on the main thread.

## What stands in the way

**The server's thread,** which no change to the links or the log can relieve. It takes 0.61 s for a GB uploaded, and 0.40 for one downloaded. So it would be full at 1,650 and 2,500 MB/s on that machine, and it was at 2,400.
In an upload's profile on Intel, nearly half of it is three passes over each byte, mostly waiting for memory: the server's `read`, the block's hash, and the copy to the volume's ring.

**Short of that, the sum of the stages.** The 32 clients keep 7.7 MB in flight, so 1,500 MB/s needs a request to take 5 ms where it takes 7. Each byte crosses about ten threads in series, several of them 60 to 90% busy, and no one of them holds the 2 ms.

| Thread in an upload, on Intel with the faster cipher | Its largest parts |
|---|---|
| Primary's main | Sealing 19%, the copy into the entry 16%, the hashes of entries and sectors 13% |
| A backup's main | Hashes 30%, sealing 24% |
| A sending lane | The kernel 49%, copies 19%, the cipher 16% |
| A receiving lane | The kernel 34%, copies 19 to 28%, the cipher 18% |

The gateway's longer queues are worth another look. They gained 18% with 128 downloads, and took the relay from 65% to 40% with 32. The switch changed both the link's allowance and the bound in `gateway/egress.cc`.
We suspect that the second alone gains, since each time it is reached the relay takes its links back from their lanes.

Hashing an entry on the lane that receives it was not built. It would relieve a backup's main thread, and the sealing threads show that this gains little.
[Sending from the gateway to all three](bulk-designs.md) lost before, and nothing has changed that its loss depended on.
