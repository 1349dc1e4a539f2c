# Each takeover began the search for a client's gateway again

Status: fixed

**Found by** [a run with stalls](../unsteady-tests.md), in which two of three gateways could not send and the primary changed every few seconds. A client waited for 30 s.

**Cause.** The way in was logged, and the way out was not.

**Fix.** Taking a detour, and leaving it, are logged. A new primary starts on that way, and counts it as tried.

**Test.** `Paths.ADetourOutlastsItsLeaderUntilTheClientMoves`.

**Cost.** A new kind of event. Nothing on a sound path.
