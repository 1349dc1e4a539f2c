# A backup that is a little slow never caught up

Status: fixed

**Found by** the project's own earlier tests; an independent model tester measured it.

**How it showed.** A backup at 0.85 of the speed was ready in none of 115 readings under a busy Redis.

**Cause.** Five things, each of which hid the next:

1. `Headroom` gave only a sixteenth of the time once clients waited 300 ms.
2. `Duty` rested for at most 20 ms after an entry, and under overload an entry runs for 200 ms.
3. The full rest made the primary lag its healthy backup, so it handed over every two seconds, and the rest began anew.
4. A restored copy's lag grows until it has run its whole backlog, so it seemed to gain nothing and lost the help.
5. Even with the quarter, it gains only a tenth of a second each second. It skipped ahead by a checkpoint only when it
   was half of `log_size` behind, and 10 s of small scripts are far less.

**Fix.** The quarter holds under overload and after long entries. A primary leaves for its lag only if a backup has been
ahead for as long. Gain is also counted in entries, and for each backup by itself, so that a frozen one does not cost the
other its help. A copy that does not halve a long backlog in 5 s skips ahead, once. `status` names a backup that
gains nothing with the help: below three quarters of the speed, it could catch up only by slowing clients further.

**Tried.** The first alone, as the tester proposed, changed nothing: 0 of 115 again. With the second, 26 hand-overs in 100 s.

With all five, the tester's backup comes into step within half a minute. On 32 cores at a load average of 50 it was then
ready in 22 of 111 readings, in 43 of 106, and in 40 of 115: there each burst of requests takes the primary itself over 500 ms. It has not
been measured on a quiet machine.

The rest went with [rounds](one-costly-client-paused-all.md), which leave an overloaded primary no lag of its own. The same backup, rebuilt under load at a load average of 48, was
ready in 24 of its first 32 readings, one a second.

**Test.** `Headroom.*` in `tests/replica/overload_test.cc`,
`VerdictTest.LagIsAReasonOnlyIfABackupHasMuchLess`,
`TransferPolicyTest.ACopyThatGainsSlowlyOnLittleLogSkipsAheadOnce`, and `test_status_says_when_a_backup_cannot_keep_up` in
`tests/cluster/test_slow_backup.py`.

**Cost.** An overloaded server loses a quarter of its speed while a backup catches up, where it lost a sixteenth.
