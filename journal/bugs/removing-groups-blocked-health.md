# A reload that took groups off a gateway left `/health` unanswered

Status: fixed

**Found by** a model tester.

**How it showed.** No answer came for 0.8 s with 16 groups, and 8.5 s with 126.

**Cause.** The thread that serves `/health` closed each device in turn.

**Fix.** Each is closed on a thread of its own. Only a new group on the same address waits for that.

**Test.** None in CI, which bounds no pause under 1.5 s. The tester's script was run again.

**Cost.** None.
