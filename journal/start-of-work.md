# When thousands begin work at once

**Problem.** 3,125 signed Samba sessions that all begin work wait for up to 10 s on a quiet machine, and the target is 1.4. For the first 7 s the server answers 1,500 to 3,400 requests a second, where it later answers 7,000.
No change on this page was kept.

## What happens

A trace of every call, in the first 11 s of 3,125 sessions on four busy cores, counted 38,000 messages between smbd's processes for 30,000 replies. Steady work has one for ten. Three things feed each other.

1. **Lease breaks are sent again and again.** The first write to a shared document tells each of its readers to give up a lease. Until a reader's answer has been served, Samba's table still shows that lease, so every further write tells it again.
   The answers wait in line with the requests, for 2 s.
2. **Lock holders are stopped.** A process that has used its share, or that parks on a block which is guessed to be cold, may hold a lock on a table or a document. More input is revealed meanwhile, and hundreds of processes queue for that lock.
3. **Rounds lose their grip.** Input that has waited a second is [shown](../src/tcp/README.md#turns). A process that any message wakes then works off all its requests, and wakes others. There were 25 to 230 rounds a second, of the 700 that their length allows.

## Options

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

## What stands in the way

Even then, the first 4 s bring only 8,000 to 11,000 replies, so each costs about 400 µs. In the product's profile of those seconds, smbd's own code has 42%, the runtime 35% and the kernel 23%.
Mapping grown tables again and showing their pages is about 12 points of the kernel's part. The largest single place is smbd's walk along its tables' hash chains, with 4%.

By the generator's limits, the 1,400 active sessions have roughly 8,000 requests outstanding. To answer those in 1.4 s, each could cost 175 µs, and smbd's own part is about 190. **So one core cannot meet the target,** and a larger office needs [more groups](../docs/namespace.md).

## Those who were working

`bench/table samba-logons` now has its figure for [the rule that they go first](one-core.md#who-goes-first). They waited 1,044 ms as 1,000 others began, for 2,059 under the rule's first version, and the target is 300. Both are single runs beside other labs.
We have not traced that wait. The second and third causes above apply to them too, since they share Samba's tables with the newcomers, and threads that have used their shares resume in one line whoever they work for.
The next thing to try is that a thread which reads shown input yields at once, before it takes any lock. That keeps the promise to event loops.
