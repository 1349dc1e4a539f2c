# "Protected" while the backups can pass each other only small frames

Status: open

**Found by** reading, and then reproduced.

**How it shows.** The path between the two backups drops packets of over 1,400 bytes. `status` exits with 0, though after the primary's crash no larger entry could be committed.

**Cause.** [Readiness asks whether their links are up](protected-with-backups-apart.md). While the primary lives, nothing large need cross those.

**Why it stays.** Nothing has been tried. Backups would have to send each other padding now and then, and count its loss against readiness.

**Test.** `test_backups_that_can_pass_only_small_frames_protect_nothing` in `tests/cluster/test_known_issues.py`, an expected failure.
