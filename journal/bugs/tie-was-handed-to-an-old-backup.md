# Amid a roll, a tie was handed to a backup that knew of none

Status: fixed

**Found by** a model tester, who set out to break [the handling of disputes](rebuild-copied-wrong-memory.md).

**How it showed.** The third replica was stopped, and a backup of 0.5.0 had wrong memory. That backup answered, and the sound copy was overwritten.

**Cause.** The leader replayed to break the tie. Its server was not running meanwhile, so it handed over. A leader of 0.5.0 vouches alone.

**Fix.** While a tie is open, a backup of 0.5.0 that is in doubt is no successor.

**Test.** `ALeaderThatReplaysForATieHandsItToNoPartyThatWouldForgetIt` in `tests/replica/verdict_test.cc`. The tester's case was not run again on real processes.

**Cost, and what is left.** Clients wait for the replay. If the leader crashes during the tie, that backup can still be elected, and answers as 0.5.0 would.
