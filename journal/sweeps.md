# Comparing two replicas' memory without stopping either

**Problem.** A [borrowed image](borrowed-images.md) puts one machine's memory on two disks, so [a wrong byte there could outvote the sound replica](bugs/wrong-memory-spreads-with-an-image.md).
The primary has the right bytes. But freezing them for a comparison takes the fork that the loan is there to spare it.

## Is the memory equal at all?

We feared that it was not, between a process that was restored and one that ran on, or under a garbage collector. It is, and so is the runtime's own state. `understudy check` had been demanding that all along.
A throwaway build that borrowed an image every 0.7 s ran the servers' cluster tests, with their crashes and restores: Samba, Ganesha, PostgreSQL, Redis, nginx, Apache, Go, Node and others, but no Java.
Of 200 sweeps, one of Samba's differed. A mapped file's stores are noticed at moments that differ between replicas, and only a cut evens that out. They enter the digest anyway, so a sweep leaves them out.
What also differs is which pages of zeros a host holds, and which pages of a mapped file. So a sweep takes just the pages that an image would.

## Options

| Option | Exact? | Why not |
|---|---|---|
| The primary cuts by itself, as in 0.4.0 | Yes | The hot load's p99 was 117 ms, and a cut costs a copy with 3,125 Samba processes 2 to 8 s |
| Both backups cut at one entry, and compare | Yes | Not built. A crash in those seconds would find no successor in step, and with one backup the primary would have to cut |
| A lender and its borrower count as one vote | Yes | Not built. It is then one against one, so the group stalls. With the third replica away, nothing is noticed |
| Another thread compares the image with the primary's live pages, and only those that differ are swept | No | Not built. The list of those pages has to reach the lender, and thousands of processes would be read from outside. It would save a part of the cost below |
| **Both sweep everything, at a pace that follows from the log** | Nearly | |

## The sweep

Once the lender has committed, the primary names an entry. After it and each later one, both runtimes hash a little more: streams, objects, processes, threads, shared memory, and each address space.
Sound copies are equal after every entry, so it does not matter that each page is read at another time.

The image itself is not compared, and need not be. The lender's memory follows from that image and the log. A wrong byte that is still there is found. One that was overwritten is overwritten
in every replay too, so the primary waits until the sweep's last entry is committed. One that was used shows in the digest, which is part of the hash.

- **The pace** must be the same on both, so no clock may set it. Each step has a nominal cost, from its count of pages that are not zeros, and each entry grants a share of the time since the one before, up to 5 ms.
  That share was a sixteenth at first. Under the hot load a sweep then lasted 3.9 s, which is hastier than a roomy log needs and too slow for one of 1 GiB. It now begins at 3%, and rises to 28% as the room runs out.
  An idle primary logs an entry every 80 ms meanwhile.
- **Crowds.** Samba's 3,125 processes take about 4 s to hash, on a core that is 70% busy. So in a server of 16 processes or more, each small one gets an errand, as in a cut. It hashes itself on another core, at the latest before it next runs.
- **Nothing is logged.** A mark in the log would be obeyed again by every replay.
- **A difference is no divergence.** Two hashes do not say which is wrong, and hosts with different processors may leave different garbage on a stack. At first a difference therefore only ended the loan.
  An independent model tester then had the third replica return, copy from the very backup that had been refused four times, and outvote the primary with it. So the primary now publishes its findings, and nobody copies from that backup.
  If the third agrees with the primary, the backup replaces its own copy, but only once, so that a false alarm cannot keep it rebuilding.

## Rebuilds

This is how 0.6.0 dealt with them. [Doubts](doubts.md) have since replaced its twins and ties.

A rebuild from the other backup also puts [one machine's memory on two](bugs/rebuild-copied-wrong-memory.md). Only the last option was built.

| Option | Against it |
|---|---|
| Always copy from the primary | Its clients wait for the reads, and for a cut unless it can borrow |
| Copy only a checkpoint that a sweep has passed | The copy starts a whole sweep later, and a long one moves on to newer checkpoints |
| Count the two as one vote, and sweep at the next loan | A switchover or crash before that lets them win. An idle group has no loan for an hour |
| Sweep beside the copy itself | It must first catch up, so the whole sweep adds to the time without protection |
| **Sweep beside the source, during the copy** | It misses a byte that went wrong in the frozen image alone, as for a loan |

At first the copy was not ready until a sweep had ended. In 5 of 1,000 simulated runs none ever did, since cuts were slow and the log small, and each cut ends a sweep.
So the wait ends with the copy's own first cut, but not within 10 s: without those, 3 of 2,000 runs had a copy that was ready with wrong memory. It still has no vote.

If the two differ, and neither has a checkpoint that has passed a sweep, nothing shows which is right. Again only the last option was built.

| Option | Against it |
|---|---|
| The primary's stands, or the backup's | Model testers got a wrong answer from each, in every run |
| Keep the last checkpoint that has passed, and the log since | A volume has one manifest, and its format is fixed |
| Commit no checkpoint before a sweep | Each export and each new program on a view would wait for one. A full log still forces the commit |
| **Keep both, and stall if the server uses the difference** | The operator must restart the server |

## Cost

One sweep under the hot load takes 320 ms of the server's thread, on each of two replicas. These are means of two, on 8 busy cores:

| Part | Nominal, ms | Measured | Longest stretch |
|---|--:|--:|--:|
| 9,400 stacks of 8 MiB | 112 | 179 | 1.3 |
| Other private memory | 72 | 73 | 1.1 |
| Objects, threads, processes and streams | 50 | 67 | 2.1 |
| The scheduler and the file system's tables, in one step | 1.4 | 4 | 5.5 |

`bench/table hot-memory --long-seconds 55` ran in turns on 32 quiet cores, with sweeps as in 8271227a and with sweeps that hash nothing.

| Three runs each | Hashing nothing | Sweeping |
|---|---|---|
| p50, ms | 4.3, 4.7, 3.7 | 4.0, 3.9, 3.8 |
| p99 | 16.1, 28.7, 15.1 | 6.7, 6.8, 6.4 |
| Worst pause | 41, 59, 56 | 33, 14, 19 |
| With clients' own BBR probes | 148, 218, 125 | 114, 129, 126 |
| Checkpoints completed, all borrowed | 4, 4, 4 | 3, 3, 3 |
| Seconds that processors waited for their host | 1.3, 63, 5.8 | 1.2, 0.9, 0.5 |

So no cost shows. Nor is it a gain: the runs without sweeps had more checkpoints, and two of them a busier host. At the first pace, one run of 45 s on another machine paused for 43 to 66 ms once in each checkpoint.

With 200 Samba sessions at the first pace, the seconds in which a sweep ended had pauses of 16 to 19 ms, and the others of 6 to 11. **With 3,125, on a noisy machine, clients waited 0.9 to 1.5 s at the end of each sweep.**
Errands came faster than their one helper started them. In one sweep of 1,200 processes on 8 busy cores, 271 ran on the server's own turn, for 960 ms. With each started at once (66e1be31), 35 did, for 143 ms.
A rebuild's hurried sweep then made 2,200 errands a second, of 1 to 3 ms each. Now each starts at once, and [at most one comes every 2 ms](bugs/sweep-of-a-crowd-paused-clients.md).
