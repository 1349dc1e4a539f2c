# A crowd's replica takes minutes to rejoin if the server has no idle time

Status: open

**Found by** a model tester, and `bench/table samba-faults`.

**How it shows.** With 3,125 Samba sessions on slow cores, a replica is [ready after 35 to 140 s](../rejoining-a-crowd.md#on-a-slower-machine). In the longest of those rejoins, clients waited 1.7 s once.

**Cause.** A replay costs what the primary's run did, so a joiner gains only the primary's idle time and its rests. A crowd bears little rest. We did not trace the 1.7 s; the server was overloaded before that rejoin too.

**What was tried.** The restore is a third quicker. [Three ways to make the replay cheaper](../rejoining-a-crowd.md#the-replay-is-no-cheaper-than-the-run) gained nothing.

**Test.** `Chase.AJoinerBesideABusyCrowdIsStillSlowToCatchUp`, which is an expected failure.

**A pause of 10 s.** [One run of 5874edf4](../figures-of-0.8.0.md#with-a-smaller-share-for-copies) paused many sessions for up to 10 s while the server rested for the joiner. No earlier run of that row was as bad, so it may be new. It is not traced, and has no test.
