# Resting for a joiner beside a crowd

**Problem.** With 3,125 signed Samba sessions, a rebuild or a return paused clients for 2.3 to 3.0 s on 32 quiet cores (3406970f, one run), and for 4 to 7 s beside another lab. 0.6.0 had 0.5 to 2.2 s.

The traces, their scripts and the switches are in d2dd141a, under `bench/trace`.

## What an overload costs

The busiest clients have 32 requests outstanding. If the fair share is *s* requests a second, they wait 32 / *s*. Rates follow a Zipf law, so *s* falls exponentially with the load that must be shed.
Serving in the order of arrival gives the same worst wait in a lasting overload, since the same clients are then held to 32 requests for each wait.

The model of `turns_test.cc` agrees, with 1,400 such clients and requests of 150 µs:

| Demand, % of the core | 90 | 100 | 105 | 120 | 130 | 140 | 144 | 160 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Worst wait, ms | 13 | 217 | 429 | 1,050 | 1,600 | 2,000 to 2,600 | 3,000 | 3,900 to 4,500 |

A rest of a quarter turns 90% into 120%, and 108% into 144%. So the rest makes the pause, and a host that is a fifth slower triples it.

## Three faults

| Fault | Fix | Test |
|---|---|---|
| Any half second in which the server had a backlog counted as "it never idles", and help lasts until the joiner is in step. At 85% busy, a stall of 0.1 s is enough. 0.6.0 had judged by the whole trial | It is judged from the start of the chase | `Chase.NorBecauseTheServerOnceHasASecondsBacklog` |
| Gains were counted only in entries. A server with a backlog logs a tenth as many, so a joiner that replays such a stretch seems to lose. A trace showed `too slow` while its lag fell | A shrinking lag counts too, as in 0.6.0, but only over 3 s or more | `Chase.NorWhileItReplaysFewerAndLargerEntries` |
| The rest was a quarter, whatever it cost clients | It shrinks with the wait for a turn, from 100 ms on, down to a thirteenth. A joiner that gains nothing for 3 s gets the whole quarter again | `Chase.TheRestShrinksWhileClientsQueue` |

The last has a price. A server that is overloaded even without the rest has its third copy back up to three times later. That copy stores the log and counts towards commits meanwhile.

The sampled wait for a turn, which `status` also shows, had counted each further turn of one visit as a step forward in the line. So it was too short. That is mended.

## Strangers for good

Nobody became a [worker](one-core.md#who-goes-first) while 16 strangers waited. I suspected that at once, and then wrongly cleared it. In 24 runs of the model, with and without strangers, the worst wait was the same within a tenth in 22.
But in that model everyone began together, and the load was steady.

A trace of the real thing showed it. A few calm seconds had made some of the office workers. Through the whole rebuild, about 10 of those stood in line, beside up to 700 strangers. The median wait was 12 to 49 ms, and the worst 4.0 s.
The strangers bore all of the overload, and their own queue kept them strangers. In the model, with two halves that begin 30 s apart and want 120% of the core, the first waited 21 ms and the second 6,978.

I first removed the condition (3c5644be), and the halves then waited 1,694 and 1,972 ms. But a crowd whose start is long then becomes workers in the middle of it.
So beside 16 waiting strangers every second period counts, and an overload is shared after 24 s at the latest by all who ask that often. These are worst waits in ms, from the model, where a start makes requests four times as costly:

| Beside 16 strangers | No period counts | Every second | All |
|---|--:|--:|--:|
| Those who were working, beside a start of 6 s | 31 | 31 | 817 |
| Of 10 s | 32 | 1,032 | 2,015 |
| The crowd, when all begin, and that lasts 15 s | 19,341 | 19,497 | 23,140 |

The tests are `TurnsTest.ACrowdThatGoesOnWorkingSharesAnOverloadWithThoseWhoCameFirst` and `AlsoIfItsClientsAskAgainAndAgainForFifteenSeconds`.

## The joiner was given the next checkpoint

In a traced return, the joiner cut a checkpoint and was swept while it was 6 s behind. For its first 19 s of log it took 0.92 s a second, and afterwards 0.65. Less its cold faults, that cost 3.7 s of lag, or about 10 of the 36 s until it was ready.
A second trace showed the likely reason. When the other backup cuts for the joiner, the primary's loan from it fails, and a backup whose loan had failed ranked below one that lags. Those two ranks are now swapped.
That gain has not been measured.

## Was 0.6.0 better?

Mostly the host decides. All of these are single runs on 32 virtual AMD cores with no other work. "New" has the three fixes to the rest, and neither of the two later ones.

| | All begin work, s | A crash, ms | Rebuild or return: pause, ms | Ready after, s |
|---|--:|--:|--:|--:|
| 3406970f alone, by `bench/table samba-faults` | 19.5 | 502 to 2,253 | 2,286 to 2,981 | 43 to 64 |
| New alone, under `perf` | 7.0 | 105 | 185 | 36 |
| New alone, on a second machine | 8.9 | | | |
| There, side by side on 16 cores each: 0.6.0 | 14.8 | 14,354 | 2,451, after the crash's tail | 95 |
| And new | 17.4 | 1,137 | 3,987 | 67 |
| 0.6.0 beside another lab | 11.0 | | | |

0.6.0 was overloaded already when its primary crashed, while the other lab's crashed machine was being torn down. The 3,987 ms are the strangers', above.
So the pauses of rejoins were a real regression. For crashes and the start of work, the two releases' ranges overlap. A server that is 75 to 98% busy magnifies each percent that its host takes away.

These switches each ran once, beside another lab. Calls count the work whatever the host's speed, and steady work takes 18 for each reply.

| The start of work | Worst wait, s | Thousands of calls beyond 18 a reply |
|---|--:|--:|
| No switch: alone; beside 0.6.0 | 8.9; 17.4 | 890; 1,610 |
| Overdue input is never shown, as in 0.6.0 | 9.5 | 920 |
| Unread input does not keep its price, and is not hidden again, as in 0.6.0 | 24.0, on cores that ran half as many calls at first | 1,630 |
| Visits of 6 ms | 9.8 | 1,150 |
| Shares eight times as long in a crowd | 8.4 | 790 |
| All four | 8.3 | 650 |

None beats the plain build's lone run by more than a tenth, so none was kept. A slower start makes more work, since lease breaks [are sent again](start-of-work.md#what-happens) while their answers wait. That explains the spread from 7 to 24 s.

## With all the fixes

One run each of `bench/table samba-faults`, alone on 32 quiet virtual AMD cores, on different machines.

| | 3406970f | 8242b48b |
|---|--:|--:|
| All begin work, s | 19.5 | 16.1 |
| Checkpoints, ms | 782 | 446 |
| Three crashes | 649; 502; 2,253 | 638; 743; 2,339 |
| A rebuild, and two returns | 2,286; 2,614; 2,981 | 566; 546; 1,120 |
| Ready after, s | 64; 47; 43 | 47; 39; 46 |

The rejoins' pauses fell, which is what the fixes were for. **The third crash paused for over 2 s in both runs,** and for 2,740 ms in [an earlier one](one-core.md#later), which is beyond the promise of 1.5 s.
That it is always the third suggests a cause other than chance. It has not been traced, since my traces at full size had one crash each. [Later work](rejoining-a-crowd.md) found likely causes, and bounded every rest.

## Smaller groups

`bench/table --scale S samba-faults` ran once at each size with all the fixes (931889fc). The whole lab had six cores of a machine with other work, at load averages of 20 to 400. Every session came through intact.

| Sessions; requests a second | All begin, ms | Checkpoints | Crashes | Rebuild and returns | Ready after, s |
|---|--:|--:|--:|--:|--:|
| 781; 1,500 | 1,300 | 50 | 70 to 99 | 29 to 44 | 7 to 8 |
| 1,562; 3,000 | 1,504 | 2,273 | 170 to 1,773 | 1,528 to 3,930 | 28 to 38 |

The first meets every target. The second had too few cores for three servers, their checkpoints and the clients, and is one reason why the manual gives small machines a smaller load.

## What is left

These are shares of the server's core in the lone run above, in which it was 60 to 90% busy with steady work: about 125 µs a request.

| % | Steady | The start of work |
|---|--:|--:|
| smbd's own code | 51 | 52 |
| The runtime: choosing and resuming a cold process | 6 | 5 |
| The rest of the runtime. No function has over 1% | 23 | 23 |
| The kernel: the switch | 10 | 7 |
| Faults, and mapping and showing the tables | 3 | 8 |
| Waking the replica | 2 | 1 |
| Reading common pages to hash them | 1 | 1 |
| The rest | 4 | 3 |

I had meant to hash the common pages through a mapping, since a crowded machine's profile gave them 5%. Here it would gain 1%, so it was not built. The profile names no other cheap gain.

| Target | The limit | What would reach it |
|---|---|---|
| All begin in 1.4 s | smbd's own code took 3.6 of the 7.0 s | More groups |
| 150 ms through all faults | At 75% busy, a stall of 100 ms takes 300 more to work off. The lone run had 105 and 185 | A core that is about half idle |
| Ready in 15 s | The copy took 2.6 s and the restore 3.5, so the joiner began 6.3 s behind, and cold faults added 1.4. At 0.65 s for each second of log, that is 6.3 + 7.7 / 0.35 = 28 s | A copy and a restore of 3 s together |
| Those who were working wait 300 ms as 1,000 begin | They waited 1,001 ms at 213ae41e. In a start, threads that have used their shares take half of the core, in one line whoever they work for, and they hold Samba's locks | Not known |

One thread of the restore still works alone for about a second. Each second there is worth four of the time until ready.
A joiner also spends 3.5% of its core on waking its replica after each entry. It could do so less often, but an entry that never ends would then be blamed on an earlier one.

On a machine with a load average of several hundred, one logon failed with `STATUS_INTERNAL_ERROR`. All sessions are one user's, and up to 100 threads were waiting for a turn.
I take it for Samba's limit of 10 s on that user's lock, but did not trace it.
