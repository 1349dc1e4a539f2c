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
