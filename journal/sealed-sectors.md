# Telling a torn write from a damaged one

**Problem.** After a power loss the log's last frame may fail its checksum. If it was torn, it was never acknowledged, and
must be dropped quietly: all three logs may be torn at once. If it was written whole and harmed later, the replica must say
that it has lost something. Format 2 [could not tell](bugs/damaged-last-write-passes-for-torn.md).

A disk writes 512 bytes whole or not at all. So after a tear each sector is either new or exactly what it was, and any
design must be able to recognise both.

## Options

Only the first was built.

| Way | Against it |
|---|---|
| **A tag and a checksum in every sector, of frames and of blank files** | A copy of every payload, and 2.4% more bytes |
| No copy: the header lists a checksum of each sector's new bytes, and one of its old | It still reads every byte. The writer must remember or read back what a reused file holds, and the header's own sector can be torn. It saves at most the copy, 42 of 142 µs below |
| Gather payloads and trailers in one write | Each piece of a direct write must be whole sectors |
| Wipe a file before it is reused | It doubles all that the log writes. Wiping by `fallocate` brings back a commit of the file system's journal for each write |
| Acknowledge only after a second write | It doubles a commit's time on disk |
| Take every cut frame for damage | An ordinary power loss would need `trust` |

## The rule, and what shaped it

A frame was acknowledged only if all its sectors were written. So one sound sector of another write proves a tear, and
outweighs a broken one beside it. That keeps rot in unused space harmless, which matters since the scrub does not read
it. It is damage only if nothing proves a tear, and some sector is broken. [The formats](../src/log/README.md#format) have the table.

- **The header may be what is damaged.** Half of the tag therefore comes from the previous frame's checksum, which recovery has.
  We took that to hold for a segment's first frame too, [wrongly](bugs/damaged-first-frame-passed-for-an-old-one.md).
- **The first tag had only that half,** in a trailer of 8 bytes. `TearUponTearIsNotDamage` failed within a second: after a
  restart, the padding of a second torn attempt completed the first, and a frame that had been dropped came back. The tag
  now also has the number drawn at each start.
- **Padding counts.** A frame is intact only with all its blocks' sectors. Otherwise a torn one could leave zeros in a file that
  later passes for filled.
- **The next frame may start any spare file,** so each has a filled first block, and gets its name only after that is synced.
- **A sector's checksum covers its log, file and offset,** so one that was written to the wrong place is broken.
- **Zeros** are common damage, and also what a tear leaves in space that was only reserved, or beyond a file's old end. Each
  frame records how far its file had been written. Zeros below that are damage, and so is a file that ends below it.

Above it, zeros still count as a tear. No single write can do better, since the two cases leave the same bytes. Filling first
would double what a fast-growing log writes, and a primary's grows for up to 16 GiB. A second write would slow each of its commits.
Asking the file system which blocks are unwritten would take tears for damage, since ext4 may write zeros in place of splitting an extent.
Other bytes there count as damage. A file system without a journal could show such after a tear.

## Cost

On one AMD EPYC core, with 2 MiB in its cache, sealing takes 142 µs. A plain copy takes 42, one hash 41, and checking the sectors 77.

On 32 such cores that ran nothing else, before and after took turns seven times, with `bench/table ROW --no-bare --seconds 4
--warm-up 2`. These are medians and ranges.

| | Format 2 | Sealed on the main loop |
|---|---|---|
| `upload`, MB/s | 460 (416–479) | 450 (442–550) |
| `upload-memory`, MB/s | 1,001 (951–1,021) | 836 (750–856) |
| `latency`, p50 in ms | 1.49 (1.47–1.57) | 1.50 (1.42–1.62) |
| `latency`, p99 in ms | 3.23 (2.69–3.65) | 3.17 (2.75–3.68) |

We had expected to lose 7% in memory, from the 142 µs. It was 16%, which misses that row's target of 900. In the product the
bytes are in other cores' caches, and sealing takes 0.16 s a GB, on a main loop that uploads already keep busy.

An earlier set of three turns is of no use: the host took its processors away for up to 290 s a run, and both versions ranged from
under 110 to about 600 MB/s. It included `log-bench`, whose store flat out made 1,170, 1,287 and 1,870 MB/s before, and 782,
1,024 and 1,605 after. A second write in flight for full frames, to hide the copy, was in that set too.

## Trying to win it back

Nothing below is in use. Each table is from one such machine, with the same command, in turns.

**A thread that seals frames of 256 KiB or more** is commit 310e544. On four overloaded cores it had cut the primary's main loop from
0.87 and 0.80 s a GB to 0.74 and 0.77, so we expected a gain. Six turns showed none, for 3% more CPU:

| | On the main loop (8c32750) | On a thread |
|---|---|---|
| `upload-memory`, MB/s | 863 (852–887) | 860 (855–881) |
| Its CPU on all nodes, s a GB | 13.4 (13.1–13.4) | 13.8 (13.6–13.9) |
| `upload`, MB/s | 632 (513–675) | 627 (514–649) |
| `latency`, p50 in ms | 1.50 (1.49–1.60) | 1.49 (1.44–1.68) |
| `latency`, p99 in ms | 3.11 (2.94–3.97) | 3.28 (2.62–4.35) |

**A faster copy.** GCC turns the copy of 500 bytes into `rep movsq`. In a loop of its own, with everything in the cache, the C library's copy cut
sealing from 60 to 48 ms a GB. From memory both took 88, where a plain copy took 70. Hashing in a second pass took 97 to 144. In the product, over five turns:

| | Commit | `upload-memory`, MB/s |
|---|---|---|
| Format 2 | 1ce3be7 | 1,029 (1,006–1,045) |
| Format 3 | 12bcad9 | 890 (862–910) |
| The library's copy, with source and target fetched 2 KiB ahead | d28693e | 884 (871–911) |
| Each sector sealed on the stack, and stored past the cache | 9885eb5 | 895 (714–920) |

The host took processors away for 7 s in the turn that gave 714. Other fixes lie between the first two commits too.

**A second write in flight.** Large frames are written one at a time, so sealing and writing take turns whichever thread seals.
We raised `kLargestOverlapping` to 8 MiB, and also left the sector's hash out, to see what that costs. Five turns:

| | `upload-memory`, MB/s | CPU, s a GB |
|---|---|---|
| As it is (8c32750) | 858 (820–882) | 13.6 (13.1–13.9) |
| The copy with no hash, which is unsafe | 879 (802–906) | 13.7 (12.9–14.0) |
| A second write | 858 (832–905) | 13.9 (13.1–14.2) |
| A second write and the thread (bb0ab6a) | 907 (865–928) | 14.4 (14.1–14.7) |

So the hash is at most a small part of the loss. Only the thread and the second write together gained: 4 to 7% in each of the five turns, for 6% more
CPU, and about a third of what was lost. That is the way to go on. It has not been timed on a disk or for latency, and recovery from two
large torn frames has not been tested. What is left may be the copy's traffic between caches, which only the second option above
avoids. No profile has confirmed that.

**The same two changes again,** on top of [fair rounds](fair-rounds.md), are commit 48322d0, with a test of two large torn frames. Three turns with 0.3.0,
in MB/s. In the starred runs the host took processors away for 24 and 57 s.

| | `upload-memory` | `download-memory` |
|---|---|---|
| 0.3.0 | 1,022; 1,000; 477\* | 1,883; 1,820; 1,622\* |
| Without the two | 817; 388\*; 873 | |
| With them | 813; 589\*; 889 | 1,985; 599\*; 1,937 |

They gained nothing, and stay out. In a profile from just before fair rounds, the primary's main loop was 75% busy. Sealing took 19% of that, and `memmove` 59%, whose callers were not traced.

## Smaller entries

The upload's 32 clients each wait for their last four requests, so its speed is set by a request's time. That was 9 ms, of which replication took 2.2 and the digest 1.8. Rounds
fifty times as long, or no rests, changed nothing: 648 and 647 MB/s against 650. But entries held about 900 KB, since the primary took in a whole burst before it logged any, and
every stage waits for a whole entry.

Commit 7f330342 has switches that change within one run. Each setting had six or seven turns of about a second, on 18 cores of a machine whose other 14 ran another lab. The figures are medians, and a request carries 57 KB.

| | Requests/s | p99, ms | Cores |
|---|--:|--:|--:|
| As it was | 14,600 (13,400–17,200) | 13.1 | 9.9 |
| **An entry is logged as soon as it has 256 KiB** | 16,200 (14,100–16,400) | 11.4 | 10.3 |
| That, and messages of 256 KiB to the backups | 15,100 | 12.2 | 10.3 |
| Those, and a second write in flight | 14,900 | 11.8 | 10.7 |
| Those, and frames of 512 KiB | 15,500 | 11.6 | 10.8 |
| A second write alone | 14,900 | 13.0 | 10.1 |
| A second write, and frames of 512 KiB | 15,300 | 12.4 | 10.2 |
| Large writes wait for their digest too | 14,300 | 13.6 | 9.4 |

The second row is in use. It won six turns of seven, by 5% on average, and its median is about 930 MB/s. So 0.3.0's 1,000 is still missed. In a profile, each TLS stream takes 0.7 to 0.85 s a GB at
either end, about 40% of it in the cipher, so none can carry over 1,200 MB/s, and queues form well below that. Hashes take 13% of the primary's main loop, the copy into the entry 12%, and the copy into sectors 8%.

## Against 0.3.0, in a burst and for longer

Commit 06cec45d and 0.3.0 took three turns each on a machine that ran nothing else. Each pair of columns is from a machine of its own, and the second one's host took
processors away for 9 to 63 s a turn. In MB/s:

| | Seconds 2 to 6: 0.3.0 | Now | Seconds 6 to 14: 0.3.0 | Now |
|---|---|---|---|---|
| `upload-memory` | 970, 945, 1,000 | 717, 749, 741 | 536, 782, 785 | 726, 803, 874 |
| `upload` | 729, 684, 719 | 552, 614, 512 | 296, 378, 348 | 380, 569, 561 |
| `download` | 1,702, 1,603, 1,619 | 1,674, 1,713, 1,328 | | |
| `redis`, thousands of requests/s | 301, 312, 274 | 271, 295, 221 | | |

**So a burst is a quarter slower, which misses the aim.** The 930 MB/s above came from another machine, and flattered it. A longer upload is no slower, since 0.3.0 then
stalls for its checkpoints, and in two of the three runs in memory changed its primary. Redis lost 5 to 19% in each pair.

In the burst, the primary's main loop takes 1.12 s a GB where it took 0.82, and a backup's 0.70 for 0.43. This is the primary's, from a profile of each on eight overloaded cores, in samples for each GB:

| | 0.3.0 | Now |
|---|--:|--:|
| Hashes | 100 | 320 |
| The copy into sectors | 0 | 240 |
| The copy into the entry | 250 | 270 |
| The kernel: small messages, sleeping and waking | 730 | 810 |
| All else, with no function of ours over 2% | 840 | 1,260 |

**One more design lost** (011fa8b9). The thread that seals a large frame also writes it, while the bytes are in its cache, and so replaces io_uring's worker instead of adding a hop. Settings took turns
of a second within three runs of 65 s, with state in memory. These are medians, in requests/s. The host disturbed the first and the last run.

| | Run 1 | Run 2 | Run 3 | Cores in run 2 |
|---|--:|--:|--:|--:|
| **As it is** | 14,500 | 16,000 | 14,600 | 12.3 |
| A thread seals, and submits to the ring | 14,100 | 15,800 | 14,400 | 13.1 |
| A thread seals and writes | 14,900 | 16,300 | 14,600 | 13.0 |
| A connection for each 200 MB/s of a link, not 400 | 13,800 | 15,400 | 13,900 | 12.1 |
| Two threads seal and write | 15,500 | 16,700 | 14,300 | 13.9 |
| Those two, and frames of 512 KiB | 15,200 | 17,200 | 14,900 | 14.0 |
| Those two, and entries of 512 KiB | 15,500 | 16,700 | 14,600 | 14.0 |
| Those two, and 2 MiB more may queue on a gateway's link | 15,300 | 17,000 | 15,500 | 13.9 |
| Those two, and rounds of at least 10 ms | 15,200 | 17,200 | 14,700 | 14.1 |

Two threads, the smaller frames and the longer queue together gave 707, 878 and 624 MB/s, beside the 726, 803 and 874 above. At best that is 9% for an eighth more CPU and a second way to write the log, so it stays out.
A request's 7 ms are spread along its whole way: 1.8 to reach a backup, 0.9 more to commit, 1.1 for the digest, and 2.4 between the gateway and the primary. No one stage holds the loss.
