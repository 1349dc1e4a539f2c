# One window

**Problem.** Four mechanisms set the primary's pace, each with its own state and constants: a ration of input, a rest for the best backup, headroom for a laggard, and the spacing of entries.
None of them could keep a small request from waiting behind uploads. The [ration](input-ration.md) only slowed the *reopening* of clients' windows, and the hot load has about 100 MB of them open.
It also never went below 32 MiB/s, and nothing told the operator which of the four was at work.

**Method.** `bench/table` gained rows with a modelled disk for each replica, whose reads and writes share one bandwidth, and with cards that `tc` limits. `simulate flood` does the same without a clock.

## Where can bulk wait?

A window cannot be taken back, so what it lets in must queue somewhere that small requests can pass.

| Option | Verdict |
|---|---|
| In the gateway, by credit on the link | Not built. Its table of flows has 4,096 places, so at the hot load about one light client in 25 would share a place with a busy uploader, and wait with it. Older gateways would not do it |
| Drop bulk in the primary | Not built. Each drop costs a client a timeout, and then a longer one |
| Smaller windows all the time | Not built. Their floors alone are 36 MB at the hot load, and a far client needs them |
| **In the primary's TCP, between the segment and the log** | Chosen. It knows each connection exactly, and a waiting segment's acknowledgment of our output counts at once. The copy is made only for what waits |

The queue is in the order of arrival. Serving connections in rotation would be fairer in a flood's first second, but a gateway keeps everything from its oldest unsettled packet on.
The busiest uploader's 480 KB would take eight rotations, or 1.7 s, which is 136 MB of a gateway's 64. And after a failover the order of arrival gives the shortest worst pause.

Fairness comes from the windows instead. Flows that have equal windows and share one queue get equal rates, so the ration's line, its credit and its rate are gone.
Equal shares cost the busiest clients most, so they begin only once the queue is 100 ms old.

## How large is the window?

The design review had hoped that a window would need no estimate. It needs one: a bound in bytes is a bound in time only for a known speed. A bound on the oldest entry's age would let a whole queue in before the first byte was late.

| Rule | Result |
|---|---|
| What was just committed in 25 ms and 1.5 latencies, with a floor that grows with the distance | On a link of 10 MB/s the queue itself passed for distance. The window stayed at 4 MB, and commits took up to 380 ms |
| No such floor. It shrinks only for a late commit, and otherwise returns to 8 MiB | 0.5 to 1.7 MB on that link. But a simulated flood's first burst then held small requests for up to 200 ms, against 90 |
| **The same, returning to 2 MiB and 100 KB for each ms of latency** | Chosen. A new primary still begins with 8 MiB |

## The backlogs of work

The rest for the best backup and the headroom for a laggard were one thing, and are now one state machine for each backup, `Chase`. It has no trials, no excused lag and no memory of earlier help.
The same tests hold for it, with the same limits.

We first meant to shrink a joiner's bound by a quarter of the primary's pace, to get a predictable rejoin. On paper that overloads any server that is over 80% busy, so the bound shrinks by a 32nd.
A rest in proportion to the excess settled 15 ms above the bound, so it begins at a full quarter.

A backup whose *disk or link* is slower than the load is still not waited for. To let it catch up, uploads would have to run below their demand for good, and the busiest would wait for over a second.
