# An upgrade from 0.3.0 said nothing of a save that failed at once

Status: fixed

**Found by** a review, and then reproduced.

**How it showed.** The server exited with an error on its stop signal, and `upgrade` did not mention it.

**Cause.** 0.3.0 takes a stop only while the configured program exists. If the server ended before `upgrade` had removed
that stand-in, it was started, and its own exit replaced the server's in `status`.

**Fix.** The primary's runtime is frozen until the request is taken and the stand-in is gone, for at most 0.5 s. If the
status is lost all the same, `upgrade` says so. Testing this showed a second fault, in one run of twelve: a machine that
was a moment late took its peer's signal for an older stop, and was left waiting for the other two. One that has seen the
server without a stop now knows better.

**Test.** `test_a_save_that_fails_at_once_is_reported` in `tests/cluster/test_upgrade_servers.py`.

**Cost.** None.
