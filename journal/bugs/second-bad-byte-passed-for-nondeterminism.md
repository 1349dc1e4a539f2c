# One machine's second bad byte passed for a server that is not deterministic

Status: fixed

**Found by** a model tester, who set out to break [the handling of disputes](rebuild-copied-wrong-memory.md).

**How it showed.** One machine's memory went wrong twice, with the third replica away. The wrong bytes were served.

**Cause.** `no_two_agree` asked only whether each replica had a finding later than its last agreement. The first fault leaves such a finding about all three.

**Fix.** Replicas store when each pair last differed. No two agree only if all three pairs have differed since any agreed, and no one machine is in all three.

**Test.** `OneMachineThatKeepsGoingWrongIsNotTakenForThreeThatDiffer` in `tests/replica/comparisons_test.cc`. The tester's case was not run again on real processes.

**Cost, and what is left.** One more member in a finding, in link protocol 6. A server that is not deterministic can meet a tie until its third pair has been swept.
