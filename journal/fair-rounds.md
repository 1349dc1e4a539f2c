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

That span is a *turn*. It does not matter which threads do the work, and it costs the log two bytes. Every replica works out the same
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

## On a busy machine

The first version sized a round by the next one's way through the log alone. On 8 CPUs that a test run also filled, Redis
then did 65,000 requests/s against 170,000, with its thread 29% busy: threads woke later than a round lasts. Rounds now grow while the server
idles with work to do. Two later pairs of runs there showed no such gap with or without that rule, so its gain is not measured.

Pricing touches each connection's account twice more. Under Redis with 3,000 connections those cache misses were 5% of the
server's thread, so accounts are now loaded eight places ahead.

## Beside a distant backup

A new primary first began with rounds of 1 ms, and lengthened them by a quarter for each round trip. With its only backup 140 ms
away, a crash then paused clients for 1,639 to 1,939 ms, which `test_the_idle_link_to_a_distant_backup_fills_in_time` caught. The
epoch's first entry now gives the first length, and two long samples in a row are believed at once. What is revealed untimed grows with the length too.

## Clients that leave together

In an earlier trial, when 15,000 of diod's 30,000 clients left at once, the rest waited 3 to 4 s. Closing is costly for diod
itself: bare, 4,500 who stayed waited 521 ms while as many left. Our part was to run all the closes before any later request. Ends of input and
resets now have a line of their own, with one price for all. Those 4,500 wait 53 ms (`bench/table mass-leave`), and the 15,000 wait 65.

## The gateway link's allowance

Only 2 ms of traffic may queue between a gateway and the primary, so the link runs dry when a thread waits longer for a processor.
In an earlier trial on seven CPUs, a fixed 2 MiB took the hot load from 27 / 92 ms to 19 / 44, but that is too much for a slow path.
A link that is full and next found empty now gets what it would have carried meanwhile, up to 1 MiB more. Its gain has not been measured by itself.

## Result

One run each, on 8 CPUs that other work shared. Light clients' p50 / p99 / worst, in ms.

| Row of `bench/table` | Now | Bare | The neighbour |
|---|---|---|---|
| `greedy` | 3.2 / 5.4 / 48 | 73 / 132 / 209 | 12,200 to 19,200 sorts/s in several runs; bare 15,100 |
| `crowd` | 58 / 250 / 594, which misses 20 / - / 300 | 557 / 573 / 970 | 117,000 requests/s; bare 93,000 |
| `busy-job` | 2.4 / 9.1 / 48 | 0.1 / 0.3 / 9 | 12.7 s; bare 4.1 |

## Shorter visits, which lost

On a quiet 32-core machine the crowd's row had a median of 8.7 ms, which meets its target, but a worst pause of 1,539. The busiest light clients heard nothing for a whole rotation. So in 7014ae8d visits shrank as the line grew, to 30 µs.
A part counts by its estimate until it is timed: a first version waited for the time, which comes two rounds late, and still paused for 1,645 ms. These are the model's worst pauses of light clients, without and with stalls.

| Variant | ms |
|---|---|
| Visits of 1 ms | 177; 349 |
| A small part's wrong price is soon forgotten, alone | 177; 303 |
| Visits that sum to 50 ms, alone | 165; 187 |
| Both, and they sum to 12 ms | 63; 113 |

Uploaders' p99 rose from 175 and 329 to 232 and 433. In the real row the server threads are 91 to 99% busy, the primary's loop 90% and the gateway 76%, and backups lag by 130 ms. On 14 cores beside another lab, its median was 391 ms.

The model was wrong. On 32 quiet cores, one run each, the row's p50 / p99 / worst were 10.6 / 770 / 2,953 ms with short visits, and 6.4 / 250 / 593 at b6e892c. Other changes lie
between the two, but short visits were taken out. The likely cause is that the model's parts cost nothing to begin. A real one uses up a short visit, so a large request takes many rotations.

## Where the crowd's worst pause goes

We next guessed that the worst pause is two rotations, because a visit of 1 ms ends too soon. Three runs of 5 s on 32 cores that ran nothing else, with the crowd's arrival included:

| Visits | The crowd was served, requests/s | Its own worst, ms | The mean load's chatty clients: their median worst; the three longest | Its uploaders' longest |
|---|--:|--:|---|--:|
| 1 ms | 136,000 | 565 | 138; 582, 584, 584 | 574 |
| 8 ms | 143,000 | 293 | 40; 302, 303, 306 | 376 |
| 1 ms | 151,000 | 257 | 81; 216, 217, 219 | 326 |

The guess was wrong. The worst pause is about one rotation, the same as the crowd's own, and follows the host's speed steeply: a tenth less fills many more clients' pipelines.
Longer visits may help the median client, but would make each rotation eight times as long beside greedy ones, so they stay out. What would shorten it is a faster server's thread. Of 10,000 samples of that,
diod and its C library have 34%, the kernel 13%, and we 53%. Of ours, choosing and entering threads takes 8%, copies 4%, making an object for each open file 4% and hashes 2%. No other function has over 1.3%.

## Turns that do not depend on prices

Input starved in two ways: [threads used up every entry](bugs/yielding-loop-delays-others.md), or [no round was logged](bugs/rest-for-a-backup-starved-input.md). In both, input got what others left.

| Option | Result |
|---|---|
| A lower price for a yield | Not built. Loops of `stat` did the same |
| Whichever of threads and input had no turn goes first, and a thread gets half an entry at most | Not built. Input is revealed only when no thread can run, and a dozen loops always can |
| Threads that fill an entry all count as spent | Not built. At most eight of those resume in a round, so 3,000 processes that wake together would need 400 |
| **Three stages with a limit each; what a full one leaves goes first in the next entry** | Chosen. Beside twelve loops of `stat` the worst wait is 0.07 s, where the tester saw 11 |
| During a rest, log a round every few ms whatever is owed | Not built. Any packet's entry fires the timers, so the server would not rest, and input would get a fiftieth of it |
| Keep the logged time still during a rest | Not built. A request could be served at a time before it was sent |
| **A rest puts off every entry** | Chosen. Beside a job of 15 ms and a lagging backup the worst wait is 0.2 s, where it was 5 to 14 |

That holds input in front of TCP, which [once cost uploads dearly](overload.md). But this is no standing queue: all of it is logged when the rest ends, usually after a third of a round.

A round of 1 ms beside a job of 15 still left input a sixteenth of the server. We first let rounds grow to match such work, up to 20 ms, and took that out again.
Threads' shares grow with a round before they have been timed. So a model tester's one scanning request held all clients for 3.4 to 5.3 s, where it had been 0.6 to 1.0. Now [only input's time grows](bugs/new-threads-kept-input-out.md).

## What is left

- Ganesha with 4,000 sessions, on far too few cores, keeps single clients waiting for 7 to 13 s, also at b6e892c. A trace showed rotations of about half a second,
  prices near 1 µs a byte, and light turns that took five times their estimates. Probably a large message at a small one's price needs many rotations. A price for each turn, beside that for each byte, is untried.
- While [all of a pool's workers are out of their shares](bugs/busy-reader-hides-what-input-costs.md), further requests seem free, and queue in the server.
- A connection that wants more than its fair share waits for the whole rotation. Beside the crowd that share is about 130
  requests a second, so the mean load's few busiest clients wait as long as the crowd's. The server has one core, and by Little's
  law no order does better for a client with 32 requests in flight.
- The first costly request of a connection is a surprise. If 300 clients each begin with 3 ms at once, others wait as they would bare,
  and it takes about four rotations to tell them apart.
- **One long computation still stops everyone,** such as `awk` in one SSH session. These machines have no counter of branches
  by which replicas could interrupt it at the same instruction. A process that has one thread and shares no memory could
  go on beside the others, with its next call served at a logged entry. A replica that finished it before hearing of that would have to
  replay. That was not built.
