# A returning replica was ready with seconds of log to run

Status: fixed

**Found by** a trace of rejoins under the hot load.

**How it showed.** The group was protected 0.8 s after a restart, and degraded half a second later. The benchmark, like any script that
waits for `ready`, had by then gone on to take down the next machine.

**Cause.** The replica heard of the new epoch and of the log's length in one turn. Noticing the epoch then wiped out the length, and the
backlog's age began again from zero. The simulator takes a turn after each message, so it never saw that.

**Fix.** The length is believed only once the epoch has been noticed.

**Test.** `ReturningReplica.KnowsItsLagThoughItHearsOfTheEpochInTheSameTurn` in `tests/replica`.

**Cost.** None.
