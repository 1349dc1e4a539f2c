# `promote` passed over a `data` folder that the far site did not list

Status: fixed

**Found by** a model tester.

**How it showed.** The promoted server found that folder empty, and nothing named it.

**Cause.** The command asked only that one of the copy's folders be listed.

**Fix.** It refuses unless all are, and names those that are not.

**Test.** `test_a_promotion_says_what_it_would_lose_and_a_drill_can_be_run_again` in `tests/cluster/test_far_copy.py`.
