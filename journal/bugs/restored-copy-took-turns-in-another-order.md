# A restored copy took its clients' turns in another order

Status: fixed. No release has it

**Found by** a model tester, who cut the power again and again under a forking server with uploads.

**How it showed.** About a second after it had restored its own checkpoint, one replica diverged and was rebuilt. Clients got the right answers. Had all three restored such a checkpoint, none could have replayed the log.

**Cause.** The line that had the last turn was left out of checkpoints, since only the end of that same turn read it. [True dates](../true-dates.md) then made an outage end the round too, which can be the first thing after a restore.

**Wrong guesses.** It was first seen just after changes to restores and to cold files, and we suspected those. Traces of the calls showed that one connection got its turn some entries later.

**Fix.** The line is saved. 30 power losses in three runs then brought no divergence, where five runs of five had one within seven.

The tester then read all other state that checkpoints leave out, and found one more of the kind: the limit on TCP's buffers was set only after an entry's controls had run. It is now set before them too. Nobody has shown a divergence from that.

**Test.** `TurnsTest.ARestoredCopyEndsARoundAlike`.
