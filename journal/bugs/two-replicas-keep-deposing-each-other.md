# Beside an empty replica, the other two can depose each other for good
Status: open

**Found by** the simulator, once in about 20,000 seeds of `seats`: 42842, on 52a983dc and on 3406970f. It has not been shown on real processes, whose uneven timing may end it.

**How it shows.** A seat has just moved to an empty replica, and the two that stayed have been cut off in turn. Once the network is whole, they win elections alternately, one every 3.5 ms, for the 100 s that the seed waits.
Nothing is committed, and no client is served. Nothing is lost.

**Cause.** This is read from the trace and the code, and not confirmed by a fix. Each winner logs an entry, and so has the better log. A replica that refuses a vote for that reason stands at once (`Election::answer`).
Its rival wins meanwhile with the empty replica's vote, and is deposed a millisecond later, before its first entry has arrived.

**A fix to try.** Let a replica that has just been deposed wait for a round trip or two before it stands again.

**Test.** `simulation_endless_elections` is the expected failure. It runs that one seed, so a change to the cores may make it pass without a fix.
