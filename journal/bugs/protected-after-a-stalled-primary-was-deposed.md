# "Protected" just after a stalled primary was deposed

Status: fixed

**Found by** the simulator, in up to one seed of 600.

**How it showed.** No large frame passed between the replicas, and the backups deposed the primary. Its successor committed its own
small first entry, and for half a second all three were ready, though clients had waited 1.5 s.

**Cause.** Only a primary that resigned remembered its standstill. Each new primary began the count anew.

**Fix.** A primary that was not ready for want of commits publishes that wait for 10 s more, however it lost the role.

**Options that lost.** Commit bb4460e added a flag to the old rules, and acted only from 800 ms on. Gateways could report the age of
their oldest unsettled packet, which spans primaries. But that also grows under overload. It was not built.

**Test.** `VerdictTest.ALeaderThatIsDeposedInAStandstillIsNotReadyForAWhile`, and the simulator's `stand_still`.

**Cost.** Such a replica is not ready for 10 s, also if the standstill was its backups' fault.
