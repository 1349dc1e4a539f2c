# An old session that goes on in a child is no longer counted

Status: fixed

**Found by** a model tester, from another's reading. 0.7.0 has it.

**How it showed.** After `restart --keep-sessions`, an old session forks, and its parent ends. `old_sessions` falls to 0 and `status` drops its note, while that client is still served by the old code.

**Cause.** `take_over` in `runtime/process/succession.cc` lists the sessions' processes once, and later only their ends are noted.

**Fix.** As a listed process ends, its descendants that hold a client take its place.

**Test.** `test_an_old_session_that_goes_on_in_a_child_is_still_counted`.

**Cost.** None.
