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

## Smaller pieces

**The guess.** Every stage waits for a whole message, and a byte costs about 6 s a GB along its way. So a piece of 1 MB takes 6 ms, however idle each thread is. That would explain why a longer queue to the gateway made 32 downloads slower.

The switches of commits d5847b8e and d6ae272c took turns within a run, with state in memory, on 32 virtual AMD cores that ran nothing else. Each cell has three runs, of three turns each. All have [short turns](short-turns.md).

| Download, MB/s | 32 connections | 128 connections |
|---|---|---|
| First sitting: as it was | 1,703, 1,679, 1,622 | 1,831, 1,686, 1,517 |
| The gateway's writers may queue 4 MiB, not 1 | 1,762, 1,759, 1,605 | 1,820, 1,840, 1,524 |
| That, and the link 3 MiB | 1,446, 1,348, 1,447 | 2,255, 1,980, 1,684 |
| Second sitting: as it was | 1,795, 1,753, 1,774 | 1,775, 1,813, 1,899 |
| Batches of 256 KiB | 1,769, 1,795, 1,723 | 1,775, 1,860, 1,957 |
| Those, and both longer queues | 1,877, 1,858, 1,920 | 2,136, 2,261, 2,329 |
| **Batches of 512 KiB, and both longer queues** | 1,976, 2,099, 2,082 | 2,195, 2,301, 2,003 |

So the guess held for downloads: neither change gains alone, and together they gain 15%. The link's queue is still what it carries in 2 ms, so a slow link's is as short as before. The server's thread is then 82 to 98% busy.
On quiet Intel cores the same took 32 downloads from 2,490 to 2,730 MB/s, with that thread at 97%. Its two copies and its hash run at 14 to 15 GB/s each, and are over half of it. So 3,000 MB/s needs a faster core.

| Upload, 32 connections | MB/s | Cores |
|---|---|--:|
| First sitting: as it is | 847, 830, 806 | 12.3 |
| Two threads seal and write | 904, 860, 853 | 13.8 |
| No entry is hashed, which is unsafe | 864, 818, 784 | 12.4 |
| Both, so that a backup's main thread touches no byte | 945, 836, 841 | 14.3 |
| Second sitting, without a first run in which every row made 240 to 530: as it is | 863, 875 | 12.3 |
| A loop takes one large message from a lane in a turn | 931, 871 | 13.1 |
| That, and one entry in each message to a backup | 858, 886 | 13.2 |
| Those, and frames of 256 KiB | 780, 750 | 11.6 |
| Those two, and two threads seal and write frames of 512 KiB | 952, 961 | 15.0 |

**For uploads it did not.** The fourth row bounds what moving the hashes and the sealing off the main threads can ever gain: 5%, for a sixth more processor time. The primary's thread is 85% busy even then, with [its messages](short-turns.md#the-primarys-thread-is-the-queue).
All of it together gains 10% for a fifth more, and lost 17% with 128 connections. None of it is in use.

**Where 13 s a GB go,** on Intel with the faster cipher, at 900 MB/s with state in memory:

| Six lanes' ends | Three main threads | Three servers | Their volumes' writers | The logs' writers | The relay and its writers |
|--:|--:|--:|--:|--:|--:|
| 4.8 | 2.7 | 2.2 | 1.2 | 1.2 | 0.7 |

The servers, the writers and the relay make 5.3, and the kernel's and the cipher's part of the lanes 2.8. So 7 s a GB is out of reach while three replicas each run the server and store a byte twice, though all else were free.
Each pass runs at the rate at which one core gets lines from another's cache: XXH3 makes 20 GB/s from its own, and 6.4 from elsewhere.
