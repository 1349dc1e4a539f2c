# `status` said that the running runtime waited for a restart
Status: fixed

**Found by** a test of a backup that is behind at a move, before any release.

**Cause.** It took the word of any replica. One that had yet to reach the `Switch` still had the old program.

**Fix.** It passes over a replica whose program is not the primary's.

**Test.** `test_a_backup_that_is_behind_follows_the_move`.

**Cost.** None.
