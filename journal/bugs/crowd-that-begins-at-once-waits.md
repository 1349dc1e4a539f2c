# Samba sessions that all begin work at once wait for seconds

Status: fixed in part

**Found by** `bench/table samba-faults`.

**How it showed.** 3,125 sessions that began together waited [7 to 24 s](../resting-beside-a-crowd.md#was-060-better). In [an audit on starved cores](../audits.md#the-audit-of-070), nine new sessions had no answer to their first write of 50 KB in a minute.

**Cause.** Processes were stopped while they held Samba's locks, and hundreds queued behind them. The lines of input also shared each round by prices that the log-ons had set, so the costly one got an eighth of the time, and uploads went in parts of 128 bytes.

**Fix.** One of a crowd may finish what it was woken for, and does not park on a table's new part. Strangers' prices are corrected when they are far out. In two pairs of runs, with a first version of that correction, the wait fell from 11.6 to 5.2 s, and from 8.6 to 4.9.
[The journal](../start-of-work.md#the-second-trace) has the trace and the options.

**What is left.** The server has one core, and the first work of 1,400 active sessions takes it 3.6 s at the least. Those who were working already [go first](../one-core.md#who-goes-first).
A first upload still goes at the price of the log-on, and in the model takes five times as long as that did. A limit on its untimed parts cured that, but [was taken back](../start-of-work.md#the-first-bias-kept-a-full-server-behind).

**Tests.** `Shares.OnlyOneOfACrowdThatSharesAFileMayFinishWhatItWasWokenFor`, `ItsLongLoopsAndItsForksStillGiveWay`, and in `TurnsTest`, `ACrowdThatIsFarCostlierThanItsPriceLeavesOtherLinesTheirTime`,
and `OneThatIsFarCheaperIsNotKeptWaitingBesideAnIdleServer`, with `Bias.PricesThatAreOnlyALittleOutStayAsTheyAre`. `ACrowdThatBeginsAtOnceIsAnsweredInTime` and `AFirstUploadWaitsAboutAsLongAsTheLogOnBeforeIt` are expected failures.

**Cost.** One of a crowd may hold the others for 16,384 calls after each wait.
