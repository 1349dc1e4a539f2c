# Two backups that die in every cut were never ready together
Status: fixed

**Found by** the simulator, in two seeds of 35,000. The group did not become protected in 100 s.

**Cause.** In one, a backup that had died was so long away that it copied a checkpoint. The copy reset its count of deadly cuts, and with that the wait before the next. So it cut, and died, as soon as it had caught up.
In the other, a backup waited for a checkpoint from one that was putting its cuts off. f85b872 had since limited that to 10 s.

**Fix.** Only a cut that succeeds, or a copy after a `Kill`, resets the count.

**Test.** `DeadlyCuts.BecomeRareEvenIfACopyFollowsEach` in `tests/replica/deaths_test.cc`. `simulate cuts` gives every seed such backups, but 1,500 of them did not meet this case, with the fix or without.
Their 99th percentile of recovery fell from 10.2 to 9.6 s.

**Cost.** A replica that skipped the `Kill` which cured its cuts may put off its next one for up to a minute.
