# `promote` took a damaged round in silence, and deleted the sound ones

Status: fixed

**Found by** a model tester.

**How it showed.** A block of the latest round was bad, and the first site was gone. Nothing said so, and the promotion deleted the round that had the file's earlier version.

**Cause.** Damage was kept in the mirror's memory, and told only to the first site.

**Fix.** Damage is stored, and `--list` shows it. `promote` also reads each block that another round has in another version. It refuses a damaged round, or to delete one that it cannot read, unless it is given `--skip-damaged`.

**Test.** `Rounds.APromotionReadsWhatAnotherRoundHasInAnotherVersion` in `tests/volume/rounds_test.cc`. `test_a_promotion_says_what_it_would_lose_and_a_drill_can_be_run_again` in `tests/cluster/test_far_copy.py`.

**Cost.** A promotion in place first reads what has changed since the oldest round, or all of a folder that was never checked. `--skip-damaged` leaves that out.
