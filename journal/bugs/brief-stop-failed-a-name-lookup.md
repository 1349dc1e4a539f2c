# A brief stop of the primary failed the server's name lookups

Status: fixed

**Found by** running the tests [while nodes were stopped at random](../unsteady-tests.md).

**How it showed.** The primary's process was stopped for 0.29 s while a name server worked on a query. The server got `gaierror`, though the reply came in time.
Attaching a debugger or `strace` would do the same.

**Cause.** The query's socket had a timeout of its own. Linux ends a call on such a socket with EINTR when the process is continued, even without a signal handler. That
passed for silence, and was logged as the answer.

**Fix.** The socket does not block, and the wait is a `poll`, which Linux resumes. Repeating the call after EINTR would not do for `connect`, or for half a reply over TCP.
The only other socket with such a timeout is in the lab's supervisor, which nothing stops.

**Test.** `test_a_query_outlasts_a_moment_in_which_the_primary_is_stopped` in `tests/cluster/test_names.py`.

**Cost.** Two more system calls for a query.
