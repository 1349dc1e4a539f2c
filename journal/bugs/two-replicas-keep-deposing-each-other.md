# Beside an empty replica, the other two can depose each other for good

Status: fixed

**Found by** the simulator, once in about 20,000 seeds of `seats`: 42842, on 52a983dc and on 3406970f. It has not been shown on real processes, whose uneven timing may end it.

**How it shows.** A seat has just moved to an empty replica, and the two that stayed have been cut off in turn. Once the network is whole, they win elections alternately, one every 3.5 ms, for the 100 s that the seed waits.
Nothing is committed, and no client is served. Nothing is lost.

**Cause.** Each winner logs an entry, and so has the better log. A replica that refuses a vote for that reason stands at once (`Election::answer`).
Its rival wins meanwhile with the empty replica's vote, and is deposed a millisecond later, before its first entry has arrived.

**Fix.** A replica that has won within the last 60 ms does not stand at once, so its rival's first entry has time to arrive. On 0.7.0 with this fix, that seed passes.

**Test.** `AWinnerThatIsDeposedAtOnceDoesNotStandAtOnce` in `tests/log/node_test.cc`.

**Cost.** If that rival does not win after all, the next election begins 60 ms later.
