# Two hand-overs made a crash miss 1.5 s
Status: fixed

**Found by** the simulator, each in one seed of 30,000.

| Cause | Fix | Test in `tests/replica/verdict_test.cc` |
|---|---|---|
| A new leader was in a cut, and handed over to a backup 115 ms away. That took longer than the rest of the cut | Its lag must exceed three round trips too | `ButNotIfTheMoveWouldTakeLonger` |
| A primary that seemed starved handed over to a backup that had crashed 90 ms before. It then resigned, and waited 500 ms to stand again, though the third was far behind | It resigns only if both backups have spoken since the hand-over began | `AStarvedLeaderDoesNotResignForASuccessorThatHasJustDied` |

**Cost.** None was measured.
