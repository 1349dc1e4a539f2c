# One bad block made `promote --into` fail

Status: fixed

**Found by** a model tester.

**How it showed.** It named no file, and no option got past it. The only promotion left was the one that deletes all rounds.

**Cause.** It used a transfer that throws at damage.

**Fix.** It copies all that it can, and then names the damaged files. `--skip-damaged` goes on.

**Test.** `test_a_promotion_says_what_it_would_lose_and_a_drill_can_be_run_again` in `tests/cluster/test_far_copy.py`.
