# Amid a roll, a backup that knew of no dispute answered from its wrong memory
Status: fixed

**Found by** a model tester, who set out to break [the handling of disputes](rebuild-copied-wrong-memory.md).

**How it showed.** The third replica was stopped, and a backup of 0.5.0 had wrong memory. That backup answered, and the sound copy was overwritten.

**Cause.** The leader replayed to break the tie. Its server was not running meanwhile, so it handed over. A leader of 0.5.0 vouches alone.

**Fix.** A peer of 0.5.0 or 0.6.0 that is [in doubt](../doubts.md) gets no hand-over. An earlier attempt stopped there, and left a crash of the leader as a way to the same end, so such a peer now gets no vote either. `roll` waits until the doubt is over.

**Tests.** `test_a_backup_of_an_earlier_release_never_answers_from_doubted_memory` in `tests/cluster/test_wrong_memory.py`, with both releases; and one each in `tests/replica/verdict_test.cc` and `doubts_test.cc`.

**Cost, and what is left.** If that peer has the longer log and the third is away, nobody is elected until it is upgraded or the third returns, and `status` says so. While an old replica leads, or two of them elect one, their own rules hold.
