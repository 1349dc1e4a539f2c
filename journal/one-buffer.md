# One buffer, from the TCP stack to the server and back

**Problem.** Copies took 26 to 32% of the primary's main thread under bulk, and 16 to 34% of the
server's. No type owned bytes across layers, so each layer wrapped by copying. The channel's 2 MiB rings
added two more copies just when the server was behind.

## Copies

Of one large piece of data, over all three replicas, between the link and the server's own memory:

| Upload | Before | After |
|---|--:|--:|
| Packet to events | 1 | 1 |
| Events to the entry's payload | 1 | 0 |
| Into the ring | 3 | 0 |
| Into the stream | 3 | 0 |
| The server's `read` | 3 | 3 |
| **Total** | **11**, and up to 6 more when behind | **4** |

| Download | Before | After |
|---|--:|--:|
| The server's `write`, into the stream and into the actions | 6 | 3 |
| Into the ring | 3 | 0 |
| Held for its digest | 1 | 0 |
| Into the table | 3 | 0 |
| Into a packet | 1 | 0 |
| **Total** | **14** | **3** |

## The choices

**Each process has a pool in a memfd, and maps the other's read-only.** The receiver of a large field
gets ordinary `SharedBytes`, whose last owner sends its number back. We did not put reference counts in
shared memory: the server can overwrite what its process can, and a dead runtime would leave them wrong.
Returns have a queue of their own. Among the commands they would wait behind up to 128 MiB of entries,
whose acknowledgments let a backup's server write gigabytes meanwhile.

**The queues are chains of Buffers, not rings.** A chain is never full and never wraps, so the overflow
queue, the reassembly and the waiting for room all went. The one bound left is that the runtime pauses
while 16 MiB of its outcomes are unread. The replica watches the bell's edges, and no longer reads it.

**An entry is built around its events.** The clocks and controls come first in the stored format, but are
known last. Events therefore start 64 bytes into a block, and a `Filler` control takes up the rest, so
the disk can write the payload where it lies. Entries follow each other in a slab of 4 MiB, since
their size is not known beforehand. Small ones stay on the heap, where they do not cost a block each.

**Input is referred to for 8 MiB of the log, then copied.** Copying what is left at the end of each entry
would need no ownership, but would copy most just when the server is behind. Short input (under 1 KiB)
and input around a hole are copied at once.

**Each large write gets Buffers of its own,** of at most 64 KiB. One arena for each entry would be pinned
by its slowest reader, and would need compacting in two processes at once. The actions hold only a
marker, and the digest adds each piece's hash, so no address reaches it. A checkpoint saves a stream's
bytes alike however they are held.

## What each change gained

diod with 32 connections, `bench/table ROW --seconds 2 --threads`, on a shared 32-core Zen 5 (virtual).
The first two tables are 595add4 against its parent, with thresholds raised to turn parts off, and one
run each. The links limited both rates then, so the gain shows as CPU seconds for each GB.

| Upload, state in memory | MB/s | Primary's main thread | Server's thread, mean of three |
|---|--:|--:|--:|
| Before | 575 | 1.22 | 0.70 |
| Entry built in place, and lent | 599 | 1.09 | 0.74 |
| And input by reference | 552 | 1.12 | 0.68 |

| Download, state in memory | MB/s | Primary's main thread | A backup's | Server's thread |
|---|--:|--:|--:|--:|
| Before | 860 | 0.91 | 0.51 | 0.50 |
| Actions lent, output still copied | 841 | 0.92 | 0.48 | 0.59 |
| Output by reference | 854 | 0.69 | 0.38 | 0.48 |

These are smaller than the count suggests. A copy within the cache is cheap, and whoever first touches
another core's bytes pays most of the cost, copy or not. By themselves (`build/tcp-bench`, 16 large
segments in an entry, three runs) the `Stack` went from 11-12 to 20-26 GB/s, and `Streams` from 11-13 to
20-26. Small requests cost the same, and an idle connection still takes 1,840 bytes.

**Huge pages gained most.** This disk pays for each scattered piece of a direct write, and a memfd gets
small pages. A background thread now collapses a growing pool, ahead of its use where it can. A sweep
breaks up a huge page only if three quarters of it are idle.

| | Small pages | Huge pages |
|---|---|---|
| Upload on disk, MB/s, three runs | 281, 309, 326 | **538, 555, 564** |
| Upload in memory, one run | 951 | 892 |
| Mean load's p50, ms, on a noisy machine | 1.28, 1.36, 1.39 | 1.33, 1.38 |

**Memory.** With 40,000 clients that never read, 1,442 MiB of output is unacknowledged. `Streams` and two
`Stack`s in one process took 5,110 MiB, which is three copies; a replica had two. They now take 1,574 MiB
with writes of 64 KiB, and 3,246 MiB with the worst size, 4,100 bytes, which takes two blocks.

## What went wrong

- `std::ranges::copy` of a span of bytes is a byte loop in GCC 12. It made `Buffer::append` 55% of the
  primary's main thread in an upload, and 64% of the server's in a download.
- References held inline added 32 bytes to each direction of each connection, which failed the test of
  an idle connection's size. They now hang from one pointer.
- We expected clients' acknowledgments of 16 KiB, which are logged at once, to cause many entries.
  928b62c let them wait unless a writer might lack room. The mean load still ran 2,050 entries a second,
  as many as pacing allows, and a download gave 1,047 and 1,224 MB/s against 1,100 and 1,216. We removed
  it. From the code, receive windows do not limit upload either: they grow to 4 MiB, and grants ride on
  other entries while three quarters are open.

## What is left

| Thread and load | Where its time goes |
|---|---|
| Primary's main, upload | The kernel 51%, mostly waking and being woken; the one copy 11%; the entry's hash 5% |
| Primary's main, download or mean load | The kernel 65%; no TCP function above 1% |
| Primary's main, Redis | Our code 47%, mostly first touches of connections; the kernel 35%; TLS 12% |
| Server's, download | Copies 36%, one from the file and one `write`; the output's hash 11% |
| Server's, Redis | Redis 49%; `Streams` under 10%, of which look-ups fell from 6% to 3% once sockets kept their stream's address |

The last copy on the primary could go if an entry were a list of pieces, but the disk would then have to
gather unaligned ones.
