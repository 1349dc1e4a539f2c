# `switchover` failed if the primary changed just as it asked
Status: fixed

**Found by** `test_diod_under_load_with_one_replica_far_behind`, once, on overloaded cores.

**How it showed.** Just after an upgrade, `switchover --to b` exited with "c is not the primary". A new group hands over to its first replica, and c had just done that.

**Cause.** The command looked for the primary, and asked it only once.

**Fix.** If the request fails and another replica now leads, it asks that one.

**Test.** None forces that moment.

**Cost.** None.
