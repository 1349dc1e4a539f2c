# Fair rounds

**Problem.** When the server could not keep up, requests [waited in the log](overload.md), first come, first served. An
entry's work was bounded in calls and bytes, which say nothing of the server's own computing. One client that pipelined
`SORT` gave 1,000 light ones a p99 of 1,245 ms and a pause of 4,115, and the primary changed. Bare, they saw 132 and 209.

Three things make this hard. Every replica must switch at the same points, so none may look at its own clock. The
runtime cannot tell whose request a worker thread is serving. And a byte of an upload costs 1 ns, but one of `SORT` 4,000.

## Options

| Option | Result |
|---|---|
| Hold input back in front of TCP | Built [earlier](overload.md). Uploads pay for the queue in each round trip |
| 16 KiB for each connection in each round | An earlier trial: p99 93 ms, which equals bare |
| One quota of bytes, sized by the round's time, for all persistent senders | An earlier trial: p99 11 ms. But the hot load's p99 rose from 13 to 21, and uploads starved |
| Blame a thread's work on the connection that it, or its waker, last read | Not built. A pool of workers takes everyone's requests from one queue |
| Divide each entry's time among its connections | Not built. A light connection always shares its entry with the greedy one, so nothing tells them apart |
| The primary logs a grant for each connection | Not built. It adds work for each request to the primary's main thread, and bytes to the log |
| **Reveal input only when the server is idle, and log how long it then stays busy** | Chosen |

That span is a *turn*. It is exact for any design of server, and costs the log two bytes. Every replica works out the same
prices from those times, so the primary logs nothing about any connection. A busy thread is treated alike: it resumes in a
turn of its own, and the time of that sizes its next share of calls.

The primary logs a round whenever fewer than two have yet to run. That is flow control by a window, and needs no estimate
of the server's speed. It replaced the limit on the backlog that followed that speed, the rule for a quick server, the
spacing for backups and the count of entries ahead. A rest for a backup became a later round, so the runtime no longer sleeps.

## What each step gained

`bench/table greedy crowd`, on 8 CPUs that other work shared. Light clients' p50 / p99 / worst, in ms.

| Step | Beside a greedy client | The mean load beside a crowd |
|---|---|---|
| Before | 1,163 / 1,245 / 4,115 | An earlier trial: 457 / - / 1,140 |
| Two lines; light means no debt | 11.6 / 21 / 62 | 266 / 356 / 1,267 |
| The fair share grows more slowly while the light line is long | 12.4 / 21 / 97 | 56 / 395 / 2,516 |
| What waits counts as debt too; parts from 128 bytes, not 512 | 7.5 / 16 / 85 | 70 / 856 / 5,856 |
| A costly connection keeps its place for 1 ms of measured time; on 16 quiet CPUs | 7.2 / 14 / 61 | 19 / 165 / 463 |

**A lone greedy client had no debt,** since the fair share was whatever it took. So it stood in the light line and used that up.

**Uploads starved** in the fourth row. A stall of the machine, or a small request for a large reply, makes a price far too
high, and the upload then got a few KiB in each rotation of 400 ms.

The rest was tuned on the model in `tests/tcp/turns_test.cc`, because the machine's noise hid the differences. These are the light
clients' p50 and the uploaders' worst, in the crowd's first 2 s and from 6 s on.

| Variant | At first | Later |
|---|---|---|
| As above | 70; 706 | 0.5; 177 |
| Each line gets a whole round's length | 357; 1,371 | 19; 189. Dropped |
| That, and one long turn is not believed | 354; 1,369 | 19; 189. No gain here |
| That, and a burst of 250 µs in place of 500 | 63; 658 | 20; 184 |
| Half a length again, and the fair share stands still while light connections wait | 0.1; 358 | 0.1; 172 |

## What is left

- A connection that wants more than its fair share waits for the whole rotation. Beside the crowd that share is about 130
  requests a second, so the mean load's few busiest clients wait as long as the crowd's. The server has one core, and by Little's
  law no order does better for a client with 32 requests in flight.
- The first costly request of a connection is a surprise. If 300 clients each begin with 3 ms at once, others wait as they would bare,
  and it takes about four rotations to tell them apart.
- **One long computation still stops everyone,** such as `awk` in one SSH session. These machines have no counter of branches
  by which replicas could interrupt it at the same instruction. A process that has one thread and shares no memory could
  go on beside the others, with its next call served at a logged entry. A replica that finished it before hearing of that would have to
  replay. That was not built.
