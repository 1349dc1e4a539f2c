# A restart clears the report of a bad block

Status: open

**Found by** a model tester.

**How it shows.** A block of a file that nobody read was bad on all three disks. The scrubs found it, and `status` had a note for each replica, though none named the file.
After the replicas were restarted in turn, `status` said nothing of damage, while an export still failed on that file. The next pass is due up to half a `scrub_interval` later.

**Cause.** `Scrub` stores its position and the time of its last pass, but keeps its flaws only in memory. So it also stops trying to mend them until that pass.

**How to avoid it.** Deal with a note of damage before a roll. An export names the file.

**Test.** `test_a_restarted_replica_still_tells_of_a_bad_block` in `tests/cluster/test_known_issues_tools.py`, an expected failure.
