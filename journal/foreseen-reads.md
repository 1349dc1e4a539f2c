# How can cold reads keep up with a bare server's?

**Problem.** With [parked reads](parked-reads.md), 64 random readers got 0.54 of bare diod's rate.

## The roofline

diod has 16 threads, and each read keeps one. Bare, that is for 1.25 ms, which gives 12,800 reads a second. For 0.8 of that, a park may take 1.56 ms.
I timed its parts on the primary, on an idle machine with 32 cores, beside the mean load (commit 4e7fbac, means of six samples in three runs):

| Part | ms |
|---|--:|
| Until the loader's thread has started the read | 0.10 |
| The disk | 1.28-1.37 |
| From there until the entry that says so opens | 0.75-0.87 |

Besides, wrong guesses of "warm" stopped the whole server 76 to 96 times a second, which is a tenth of its time.

## What I tried

Reads a second, and the others' median in ms. Each range is of three to six samples, with old and new in turns.

| Change | By itself | |
|---|--:|--:|
| None | 6,100-6,900 | 7.2-7.9 |
| An awaited `Loaded` does not wait for the entry to gather input | 6,000-7,300 | 6.7-7.7 |
| [Forget by age](#forgetting-by-age) | 5,900-6,700 | 7.6-8.8 |
| Log `Loaded` 0.6 ms into the read, and do not gather | 8,300-8,700 | 5.7-5.9 |

I had expected most from the first, but the entry still took 0.6 ms or more: it is four wake-ups and a round trip, behind threads that are half busy.
So 16 threads cannot pass 8,400. Logging early hides that, and stopped the server for a quarter of its time, though this disk's reads all take equally long.
Neither is merged.

## Reading before the server asks

While 16 requests are on the disk, 48 have been in the runtime for milliseconds, and each has its offset in it. 9P, NFS and SMB2 all send it as eight
plain bytes, between the length and a part of the file's handle. So after a cold read, the runtime searches recent input for the offset, and keeps the
four bytes on either side as a cue for that connection. Wherever they come again, it starts that read at once. A request that queues for a thread
then finds its blocks loaded and logged. The disk's queue is as deep as the clients', not as the server's pool.

It is only advice. A cue may name four reads, and earns two more for each that comes true. Where searches find nothing, as with TLS, one cold read in 64 makes one.
With no cold read out of order for 30 s, input is not looked at.

| Three runs, switched within one lab | Without | With |
|---|--:|--:|
| The host took processor time away | 3,850; 13.6 | 5,100-5,700; 8.4-9.7 |
| The same | 3,650; 14.5 | 6,300-6,500; 7.5-8.0 |
| It did so at first | 4,970; 11.3 | 6,300-11,350; 4.5-7.9 |

In one later run of `bench/table cold-reads --seconds 3`, on a slower host, it made 9,200 reads a second against bare's 8,850, and the others' median was 5.2 ms against 5.5.
So the row is met when the group has its processors, of which it needs many more than bare. Only diod was measured. NFS and SMB2 have unit tests of their layouts.
A lone client gains nothing, since its request never queues.

## Forgetting by age

A miss used to forget a 128th of the files, with their metadata. But a page cache drops its oldest blocks first. So each slot now has the time at which it was filled, and
a miss forgets all of its kind that is more than an eighth as old. The server then stopped 11 to 19 times a second, and a park's p99 fell from 4.2-5.7 to 3.1-3.9 ms.
The rate did not rise, because the other clients parked 2,000 times a second and not 600. The row empties each cache every second, busiest blocks included, which a full memory would not do.
I kept it because a stop holds up everyone.

I guessed that those parks were for blocks lately written, and gave them lots of their own. They stayed at 1,700 to 2,400 a second, which takes two of diod's threads. I did not find what they are for.

Each replica also tries one warm block in every 50 ms, so that a burst of requests does not meet an emptied cache before the log can say so. I did not measure that by itself.

## The other cold rows

Three runs each, old and new in turns, on a host that took processor time away now and then:

| | Before | After | Target |
|---|---|---|--:|
| Worst of three crashes under the cold preset, ms | 150, 82, 77 | 90, 75, 80 | 100 |
| Downloads of a file overwritten in pieces, MB/s | 254, 417, 313 | 297, 400, 374 | 600 |
| The others' worst pause, ms | 321, 220, 283 | 254, 165, 190 | 100 |

**The overwritten file is still missed.** The same downloads run at 774 to 860 MB/s when warm, so of the 0.45 s that the target allows, 0.33 go to the data path.
The sweep reads the index in 15 ms, and the content in 260 to 400. It goes in the disk's order, so almost no request finds all its 16 blocks until it nearly ends: the downloads
ran at 30 MB/s in their first tenth of a second. The others queue for diod's threads behind 128 such requests, which is their pause. To meet the row, the sweep would need 2.2 GB/s.
I took its one thread for the limit, and built it with three (commit dda38070). One run gave 385 MB/s and 175 ms, so I took that out.
Rewriting such files in order, in the background, would remove the cause. It would double what a database writes, and I did not build it.

**The walk is still missed, and not because it is cold.** The row now walks twice, and counts one disk's reads. With 50,000 files, in one run on eight overloaded cores:

| | Cold | Again, warm |
|---|---|---|
| Bare | 2.1 s, 831 reads | 1.9 s, no reads |
| The group | 8.0 s, 3,327 reads | 8.0 s, 2,963 reads |

Bare is really cold: its file system has just been mounted. But ext4 reads inodes ahead, so it needs under two reads for each folder. The group's count includes its scrub.
Each file takes three requests, one after the other, from 64 clients. To match bare's 3 s for 150,000 files, a request would have to take 0.43 ms, with its commit, at 150,000 a second.

## Profiles of the two misses

**The overwritten file.** I guessed that the reads which threads wait for queue behind the sweep's 8 MiB. So I varied that, on an idle machine with 32 cores, in three runs each (commit 3162941a):

| In flight, MiB | MB/s | The others' worst pause, ms | One disk's reads |
|--:|--:|--:|--:|
| 1.25 | 299-326 | 112-117 | 24,100-27,600 |
| 3 | 372-409 | 127-133 | 14,300-17,300 |
| **8, as it stays** | 430-471 | 128-132 | 8,900-12,500 |
| 24 | 431-468 | 133-165 | 7,400-8,500 |

The guess explains only 15 ms, and no depth meets either target. Each disk gave 264 to 268 MiB, so nothing is read twice. But the sweep needs only about 1,300 reads, and the rest are single blocks, or the pieces that those leave of a stretch.

A trace on eight shared cores shows the pause. For the first 350 ms of a sweep of 630, only the downloads parked, 8 to 22 times in each 50 ms: they held diod's 16 threads, each for 16 scattered reads.
Of the lab's processor time, the three runtimes took about 40%, the replicas and the gateway's main threads 24%, and the simulated disks 17%. No function took over 3%. In the runtimes, 29% went to reads that do not wait, 14% to starting reads, and 3% to hashes.

Reading nothing ahead in a scattered file until it is swept (commit bc55255b) gave 160 and 178 MB/s, and 285 and 337 ms, against 159 and 300. That was on overloaded cores, and too little to merge it.

**The walk,** of 50,000 files on eight cores, took 5.6 s cold and 5.4 warm, against bare's 1.6 and 1.3. So being cold costs the group no more than it costs bare. The rest is each request's
round through the log, 2.4 ms against 0.7, with only 64 under way. No thread is half busy:

| | Cores |
|---|--:|
| Idle | 3.76 |
| Each of the three servers | 0.44 |
| The busiest replica's main thread; the others' | 0.47; 0.26 |
| The gateway | 0.63 |
| The clients | 0.45 |
| The simulated disks | 0.29 |

**The other clients' parks** are mostly for their own content, after caches were emptied. In the trace above, 87% of 6,455 parks on content were for one block. They fell on 2,879 places in 1,746 files,
and came in bursts of up to 1,900 a second, each after a new era. I did not trace the random readers' row itself.

## Cost when warm

At the mean load with state in memory, on eight busy cores and in turns, a request took 273, 294 and 419 µs of processor time before, and 288, 269 and 439 after. Other changes lie between the two builds.
