# An interrupted `promote --into` could not be run again

Status: fixed

**Found by** a model tester.

**How it showed.** After a kill at 22 of its 35 syncs, the second run said that the folder held a far copy already.

**Cause.** The command stored its copy as a round, and refuses a folder with rounds.

**Fix.** It promotes the copy without making a round of it. So it can go on even if the mirror has taken a newer round meanwhile.

**Test.** `test_a_promotion_says_what_it_would_lose_and_a_drill_can_be_run_again` in `tests/cluster/test_far_copy.py`.
