# Once all three replicas have moved, the group forgets its history

Status: open

**Found by** a model tester, who retired a fleet's three machines in turn after a power loss.

**How it shows.** The note that the group had resumed without every gateway's word was gone from `status` and `history`, though the manual says that it stays. So were the earlier changes of primary. Replacing the three disks does the same.

**Cause.** `History` keeps its lists in each state folder, and no copy of a checkpoint takes them along.

**To try.** Nothing was built. A newcomer could ask its source for the lists, and `history` would then have to drop repeated takeovers, as it drops repeated notes.

**How to avoid it.** Save the output of `history` before you replace a replica.

**Test.** `test_the_note_of_a_resumption_outlives_the_disks_that_took_it` in `tests/cluster/test_known_issues_hosts.py`, an expected failure.
