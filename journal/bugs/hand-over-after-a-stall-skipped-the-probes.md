# A hand-over just after a stall left clients' timers seconds long

Status: fixed

**Found by** `test_a_stall_is_not_taken_for_a_round_trip[crashed majority]`, once, on a new and idle machine.

**How it showed.** A majority returned after 8 s. The replica that won served for 1 ms and handed over, because its server was still replaying. A client's retransmission timer was then 9.6 s.

**Cause.** The gateway reports the end of a stall as soon as any primary serves it. The first primary began [the probes](../../src/tcp/README.md#after-a-long-stall) that keep a stall out of clients' timers, and took that knowledge along.
Its successor saw a gateway that was well, and acknowledged 8 s old segments without a fresh timestamp.

**Options.** The gateway could report a stall again when the epoch rises. But its report and its held packets take different links, so the packets can come first. The probes' progress could be logged, at an event for each connection.
We chose what every replica knows anyway, since all of them get each report: when the stall ended. A primary that takes over within a second of that, which is how long the probes may take, begins them again.
A replica that has only just heard from a gateway does likewise.

**Cost.** Linux answers one probe in 500 ms, so a client that both primaries probe waits up to 520 ms longer, once.

**Test.** `AfterAStall.APrimaryThatTakesOverAtOnceProbesAgain`. The cluster test is unchanged.
