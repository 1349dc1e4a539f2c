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

## Forgetting by age

A miss used to forget a 128th of the files, with their metadata. But a page cache drops its oldest blocks first. So each slot now has the time at which it was filled, and
a miss forgets all of its kind that is more than an eighth as old. The server then stopped 11 to 19 times a second, and a park's p99 fell from 4.2-5.7 to 3.1-3.9 ms.
The rate did not rise, because the other clients parked 2,000 times a second and not 600. The row empties each cache every second, busiest blocks included, which a full memory would not do.
I kept it because a stop holds up everyone.
