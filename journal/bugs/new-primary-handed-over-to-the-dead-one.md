# A new primary that lagged handed over to the dead one

Status: fixed

**Found by** reading the verdict, to see what a shorter suspicion would change.

**How it showed.** A crash paused clients for half a second more if the winner's server lagged by over 50 ms.

**Cause.** Such a winner leaves for the peer that lags least, among those that have spoken in the last 200 ms. An election takes less than that,
so the dead primary's last words qualified. Input then stopped until the hand-over timed out.

**Fix.** A successor must have spoken in the present epoch. A shorter limit than 200 ms would have excluded live backups, which speak every 50.

**Test.** `VerdictTest.ButNotForItsDeadPredecessor`.

**Cost.** None.
