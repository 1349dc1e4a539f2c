# Resting for a joiner beside a crowd

**Problem.** With 3,125 signed Samba sessions, a rebuild or a return paused clients for 2.3 to 3.0 s on 32 quiet cores (3406970f, one run), and for 4 to 7 s beside another lab. 0.6.0 had 0.5 to 2.2 s.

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

The condition is gone, so six periods with input always make a worker. The halves now wait 1,694 and 1,972 ms (`TurnsTest.ACrowdThatGoesOnWorkingSharesAnOverloadWithThoseWhoCameFirst`).
The price is that those who were working go first only for a crowd's first 6 to 10 s.
