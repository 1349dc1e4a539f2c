# When thousands begin work at once

**Problem.** 3,125 signed Samba sessions that all begin work wait for up to 10 s on a quiet machine, and the target is 1.4. For the first 7 s the server answers 1,500 to 3,400 requests a second, where it later answers 7,000.
None of the first options was kept. [A second trace](#the-second-trace) found what they had missed, and the wait is now about half as long.

## What happens

A trace of every call, in the first 11 s of 3,125 sessions on four busy cores, counted 38,000 messages between smbd's processes for 30,000 replies. Steady work has one for ten. Three things feed each other.

1. **Lease breaks are sent again and again.** The first write to a shared document tells each of its readers to give up a lease. Until a reader's answer has been served, Samba's table still shows that lease, so every further write tells it again.
   The answers wait in line with the requests, for 2 s.
2. **Lock holders are stopped.** A process that has used its share, or that parks on a block which is guessed to be cold, may hold a lock on a table or a document. More input is revealed meanwhile, and hundreds of processes queue for that lock.
3. **Rounds lose their grip.** Input that has waited a second is [shown](../src/tcp/README.md#turns). A process that any message wakes then works off all its requests, and wakes others. There were 25 to 230 rounds a second, of the 700 that their length allows.

## The first options

| Option | How |
|---|---|
| Answers first (c22b3b11) | When the server writes to a connection that has asked nothing, its next 256 bytes go before all lines, for up to a round's length |
| Long shares | A thread that has just woken in a crowd gets 16 shares |
| Hidden input | Overdue input is never shown. That would break a promise to event loops, so it is only a bound on what a sound rule could gain |
| No parking | No call waits for a cold block by parking. Likewise only a bound |

The switches and the trace are in 5388726b. Four labs of two replicas ran side by side, on eight cores each of a machine that ran nothing else. Each row is one run of 2,600 sessions at 6,000 requests/s, over about 13 s.

| Answers first | Long shares | Hidden input | No parking | Worst wait, s | Messages | Shares used up |
|---|---|---|---|--:|--:|--:|
| | | | | **8.5** | 27,300 | 2,055 |
| | | | Yes | Over 11.0 | 28,300 | 1,723 |
| Unlimited | Yes | | Yes | Over 11.6 | 27,400 | 707 |
| Unlimited | | Yes | Yes | 8.1 | 23,200 | 1,155 |
| Unlimited | Yes | Yes | | 7.8 | 24,600 | 265 |
| | Yes | Yes | Yes | 6.9 | 16,600 | 238 |
| Yes | Yes | Yes | Yes | 6.6 | 16,500 | 286 |
| Unlimited | Yes | Yes | Yes | 6.3 | 21,700 | 287 |

The two slowest rows ran on the same eight cores, so those may have been slower. Answers first, with no other switch, took 20 s for 12.6 at full size, though the primary also changed in that run.
Long shares alone, and with hidden input (522b5d74), did not finish `samba-logons` in the 150 and 125 s that we gave them. The product finished within 150.

**The wrong guess** was that the repeated breaks were most of the work, and that serving answers first would end them. It saved no messages. With all four switches, two of which could never ship, the wait falls by a quarter.

## What those left

Even then, the first 4 s bring only 8,000 to 11,000 replies, so each costs about 400 µs. In the product's profile of those seconds, smbd's own code has 42%, the runtime 35% and the kernel 23%.
Mapping grown tables again and showing their pages is about 12 points of the kernel's part. The largest single place is smbd's walk along its tables' hash chains, with 4%.

By the generator's limits, the 1,400 active sessions have roughly 8,000 requests outstanding. To answer those in 1.4 s, each could cost 175 µs, and smbd's own part is about 190. **So one core cannot meet the target,** and a larger office needs [more groups](../docs/namespace.md).

## Those who were working

`bench/table samba-logons` now has its figure for [the rule that they go first](one-core.md#who-goes-first). They waited 1,044 ms as 1,000 others began, for 2,059 under the rule's first version, and the target is 300. Both are single runs beside other labs.
We have not traced that wait. The second and third causes above apply to them too, since they share Samba's tables with the newcomers, and threads that have used their shares resume in one line whoever they work for.
The next thing to try is that a thread which reads shown input yields at once, before it takes any lock. That keeps the promise to event loops.

## The second trace

This one (6eea1cd4) also recorded each arrival, each part with its line and estimate, and each stop of a thread. These are the first 4 s of 3,125 sessions, on eight cores of a machine that ran only three more such labs.

| Stage or line | ms of the core | Estimated, ms |
|---|--:|--:|
| Threads that had used their shares | 1,670 | |
| Timers, and what the last entry had left | 728 | |
| Light input | 858 | 254 |
| Costly input | 130 | 879 |
| Idle | 609 | |

**So most of the wait came from the order, and we had been wrong to conclude that no order could help.**

- **Convoys.** A write that breaks 16 leases takes 700 calls, so smbd ran out of its share with the document's lock held. It then waited for 91 ms in the median, and up to 834, while more input brought more processes to that lock.
  Each waiter polls its blocker, and each hand-over is a message. One process read nothing for 6.8 s.
- **Parks with a lock held.** A process that had just grown a table touched its new part, which was guessed to be cold, about eight times a second. The tables' allocator was locked meanwhile.
- **Lines shared rounds by estimates.** A first request costs far more than the last of the log-on, and a first upload far less for each byte. So the costly line, which is promised a third of input's time, had an eighth of it. Its first rotation took over 3 s, and an upload went in parts of 128 bytes.

| Change | |
|---|---|
| **Grace** | A process that writes to a mapped file with 63 others may make 16,384 calls beyond its share after each wait. Its stage may run twice as long. A fork, a spin or a watched clock ends that |
| **Bias** | Each queue's estimates are scaled by how far they have been out in the last 16 rounds. A connection has at most 24 untimed turns, for 255. [Both were narrowed later](#the-first-bias-kept-a-full-server-behind) |
| **No park for a new part** | What a mapped file has grown by counts as warm. [Holes](floods.md#the-workers-were-parked) followed |

Each cell is one run, and the worst wait in seconds. Only the cells of one row ran together.

| Sessions, replicas and machine | Before | Grace | Grace and bias | With visits of 8 ms | And answers first | All three changes |
|---|--:|--:|--:|--:|--:|--:|
| 3,125 on two; four labs of eight cores, otherwise quiet | 11.6 | | 5.2 | 6.6 | 6.9 | |
| 3,125 on three; two labs of twelve cores beside a third, otherwise quiet | 8.6 | | | | | 4.9 |
| 2,600 on two; four busy cores, one run after another | 6.3 | 4.7 | 5.7 | | | |

Grace was then 64 shares, which a popular document's breaks used up. Bias alone gave 8.6 s for 2,600 sessions, in the second row's sitting, with convoys of 5 s.
The third row moves by a third with the neighbours, so **bias's own gain for Samba is not shown.** In the model of `turns_test.cc` it gives the costly line over twice the time, and serves 2,000 cheap newcomers in under 60 ms, for 128.
Beside a greedy client, a busy job and a mass leave, on four busy cores, light clients' worst waits were 54, 207 and 196 ms, for 120, 212 and 91 (one run each).

| Option that lost | Why |
|---|---|
| Eight shares of grace, visits of 8 ms, and credit for the costly line by true times | 8.6 s on the busy cores. Holders still ran out, in part because that switch missed threads that had used exactly one share. More input made their line longer: 364 ms in the median. With 64 shares the same gave 3.6 s. Bias replaced the credit, since it also shortens the rounds that light input overfills |
| Visits of 8 ms | Above. They lengthen the first rotation |
| Answers first, now also behind the client's own requests | Above. It saved no messages again: 7,509 for 7,666 |
| Grace for every thread | Not built. A new thread that computes for long between calls would hold others [400 times as long](bugs/quick-loop-lends-its-share-to-a-slow-one.md) |

**Cost.** One of a crowd can hold the others for 16,384 calls, which is about 25 ms of smbd. A crowd that computed for long between its calls would feel that far more.

## The first bias kept a full server behind

On a machine with slower cores, where this load fills the server, 4ced17d7 stayed overloaded in two runs of `samba-faults` out of three. For a minute after the start, each 0.2 s had a pause of 2.0 to 2.6 s, where 35752bd5 had 17 and 243 ms. Its starts took 7.7 to 14.3 s, for 9.3 and 17.6.

We overloaded 1,200 sessions on four busy cores, once with the correction and once without. With it the server idled for a steady 6% of the time while 300 connections waited, and without it for about 2% in calm seconds.
Light input costs about 1.6 times its price, so rounds used to run over, which kept the server fed. Exact rounds do not, and the pacer lengthens them only once the server idles for a 16th of the time. A server with less than that to spare never catches up.

The pauses of 2 s did not show here, so **that cause is inferred.** The limit of 24 untimed turns was a second suspect. So those who have been working are now served exactly as before: that limit is gone,
only strangers' queues are corrected, and only for what exceeds a factor of two. The figures above, and those of [the flood](floods.md#the-workers-were-parked), are from before this.

Both runs also had a second wave of waits, of 3.8 and 4.8 s, about 11 to 18 s after the start. Some of the crowd count as workers by then, and the rest share a quarter of an overloaded server. That rule is unchanged, and dc86395c had such a wave of 2.7 s in one of the runs below.

With the narrower correction, 2,600 sessions began in 4.6 s on the busy cores, in one run. 1,200 at 9,600 requests a second began in 2.8 and 3.2 s there, and in 3.4 and 2.8 under dc86395c.
From 20 s on, their worst waits were 0.7 and 0.6 s, for 1.0 and 0.9, though a typical half second had about 250 ms, for about 100. So the gain needs a larger crowd, and noise hides any cost in a lasting overload.

## What stands in the way

The limit is 3.6 s, and 1.5 s is out of one core's reach. With grace and bias, the first 4 s had 78 ms of idling and next to no waiting for documents' locks.

| Of those 4 s | |
|--:|---|
| 27% | Mapping grown tables again, and showing their pages. Each process takes about 50 faults of 10 µs |
| 22% | The rest of the requests and wake-ups that send or take messages. Most are repeated lease breaks |
| 9% | Waking a process, at about 15 µs for the switch and as much for its cold caches |

Any process may show pages for another, so a helper on another core could do that without moving the carrier. It would have to exclude evictions, and we count on an eighth at most. It was not built.
