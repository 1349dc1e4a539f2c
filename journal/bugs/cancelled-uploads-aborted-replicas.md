# Cancelled uploads aborted one replica after another, or stalled everyone

Status: fixed

**Found by** a model tester, by reading `Leader::end`.

**How it showed.** Over 64 MiB of uploads waited for a slow log, and their clients gave up together. The primary aborted on `payload.size() <= kMaxPayload`. The gateways delivered the same packets to its successor, which aborted too.
With less waiting, a light client waited 4.5 s behind the uploads of clients that had already left.

**Cause.** At a connection's end, all of its waiting input was logged at once, past the window. And a stack could hold 256 MiB of events, though they become one entry of at most 64 MiB.

**Fix.** What waits is dropped at the connection's end. None of it was acknowledged, so to the client it was lost on the way. Segments are dropped while 32 MiB of events wait, and a static assertion ties that figure to the entry's limit.
The second part also covers a crowd's small requests, which pass the window by design.

**What lost.** Queueing the end behind the input would keep Linux's habit of delivering what arrived before a reset. But the flow would then have two live records if its client dialled again from the same port, and cancelled uploads would still take the log from those who stay.

**Cost.** Under overload, a client that sends over 8 KiB and resets at once may not have those bytes delivered. TCP never promised that.

**Tests.** `BulkInput.AResetDropsWhatWaitsAndKeepsWhatWasAcknowledged`, `ThoseWhoStayLoseNothingAmidACrowdThatCancels` and `SmallInputOfAnyCrowdFitsInOneEntry`.
The first replaces the half of `ItStillReachesTheServerIfAFinOrAResetFollows` that demanded the old behaviour.
