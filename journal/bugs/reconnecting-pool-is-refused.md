# A pool that reconnected was refused, because the server had not seen its closes

Status: fixed

**Found by** a model tester. 0.5.0 does not have it.

**How it showed.** Redis served 150 busy clients, with `maxclients` 50 above what was needed. A pool of 500 closed, waited until each FIN was acknowledged, and connected again.
In four of six tries, 101 to 244 got `max number of clients reached`.

**Cause.** Closes [yield to requests](crowd-that-left-held-those-who-stayed.md), but accepts were not rationed. Each accept let one close go ahead, but only afterwards, and Redis accepts up to 1,000 in one turn.

**Options.**

| Rule | Verdict |
|---|---|
| Stop rationing closes | No. 1,000 Samba sessions that leave then hold up all others for 4 to 8 s |
| A newcomer waits for every close that was logged before it | This was the first plan, and we dropped it on paper. Behind those 1,000 closes of 2.5 to 4 ms each, one log-on would wait for 5 to 8 s. Or the closes would have to be hurried, which is the first row again whenever anyone connects |
| A newcomer waits for one earlier close | Enough for a limit on all clients: while closes are hidden, the server's count cannot rise. It costs a newcomer one close at most |
| The same, and a close from its own address goes first | **Chosen.** It does the same for limits on each host, and a lone client that reconnects finds its old session gone |

A close counts even behind a last message of up to 1,460 bytes, since many clients say goodbye and close without waiting. One behind a longer upload does not count, or a newcomer could wait for a server that reads slowly.
The newcomers are offered in a turn of their own. Otherwise the cost of accepting, which may be a `fork`, would be charged to whichever connection shared that turn.

**Measured** on a busy machine, with a pool of 500 beside 150 to 180 clients that sort. 0.6.0 refused 19, 106 and 162 in three of 18 rounds, and the new code none in 18. The pool took 0.06 to 0.26 s to come back, against 0.07 to 0.13.
Our first attempt to show the bug found nothing, because it connected one client after another. The pool must connect all at once.

A model tester then broke it with two Redis servers in one group, whose pools closed together: 49 to 104 of 400 were refused, since each newcomer had waited for a close of the other server. Closes on the newcomer's own port now go first.

**Tests.** `Leavers.*`, `HiddenInput.ANewcomerWaitsForACloseAndFirstForOneFromItsOwnHost`, and `ANewcomerDoesNotWaitForAnUploadThatEndsInAClose`.

**What remains.** Many users behind one address share its closes, so a limit on each user can still be met while a crowd from that address leaves. The fix is in the runtime.
