# A copy of wrong memory was called ready just before its verdict

Status: fixed

**Found by** the simulator, in seed 57 of `simulate rebuild`.

**How it showed.** A wiped replica copied a backup whose memory was wrong, and that backup was then cured from the primary's checkpoint. All three were ready, though the copy was still wrong and in doubt. No wrong answer left.

**Cause.** A copy waited for its sweep only while its source was a backup that could be swept. This one had become the primary.

**Fix.** A copy that is in doubt is not ready while both peers run from agreed checkpoints, for up to 10 s from its restore. Their next sweep decides.

**Tests.** `OwnMemoryTest.ACopyInDoubtIsNotReadyWhileBothPeersAreAboutToJudgeIt`, and that seed. Seeds 739 and 809 still show [the older bug](rebuild-copies-wrong-memory.md).
