# Samba sessions that all begin work at once wait for seconds

Status: open

**Found by** `bench/table samba-faults`.

**How it shows.** 3,125 sessions that begin together have waited [7 to 24 s](../resting-beside-a-crowd.md#was-060-better). With 2,125, on 32 cores that other work shared, the worst waits in four runs were 1.4 to 5.0 s. When 1,000 more began, those waited 1.7 to 3.0.

**Cause.** Each of 1,400 active sessions [costs 5 to 8 ms at first](../crowds.md#where-the-start-of-work-goes), and the server has one core. In a trace it was about 90% busy throughout, and no turn took over 20 ms.

**Why no order fixes it.** That is 7 to 11 s of work, so the last of those who ask together waits as long. Only cheaper work or more cores would help. Longer shares (e4a0aaac) gave 11.5 s, for 10.9. [Four changes of order together](../start-of-work.md) gained a quarter.

**Those who were working** now [go first](../one-core.md#who-goes-first), which does not shorten the crowd's own wait.

**A first large request waits longer still.** In [an audit on starved cores](../audits.md#the-audit-of-070), nine new sessions had five small requests answered in about a second each, and then no answer to a write of 50 KB in a minute.
The likely cause is that the log-on sets the price of a connection's bytes, so the write is revealed in many parts, over several rotations. The model shows less: the write takes 2.6, 0.7, 1.1, 7.5 and 2.5 times as long as a log-on,
if waking the server costs 0, 30, 100, 300 and 1,000 µs. The audit's run was also before strangers could become workers under overload.

**Tests.** `TurnsTest.ACrowdThatBeginsAtOnceIsAnsweredInTime` and `AFirstUploadWaitsAboutAsLongAsTheLogOnBeforeIt`, which are expected failures.
