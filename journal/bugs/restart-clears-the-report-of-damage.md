# A restart cleared the report of a bad block

Status: fixed

**Found by** a model tester.

**How it showed.** A block of a file that nobody read was bad on all three disks. The scrubs found it, and `status` had a note for each replica, though none named the file.
After the replicas were restarted in turn, `status` said nothing of damage, while an export still failed on that file. The next pass is due up to half a `scrub_interval` later.

**Cause.** `Scrub` stored its position and the time of its last pass, but kept its flaws only in memory. So it also stopped trying to mend them until that pass.

**Fix.** They are stored in `volume/flaws`, and looked at again after a start.

**Test.** `Scrub.KnowsOfABadBlockAfterARestartUntilItIsMended` in `tests/volume`, and `test_a_restarted_replica_still_tells_of_a_bad_block` in `tests/cluster/test_known_issues_tools.py`.
