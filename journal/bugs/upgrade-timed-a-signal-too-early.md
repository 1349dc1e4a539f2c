# `upgrade` gave up on a signal that had only just been sent

Status: fixed

**Found by** `test_a_stop_that_the_server_once_refused_is_asked_for_again`, in two of three runs on an overloaded machine.

**Cause.** Each machine waits `stop_timeout` for an earlier stop, and then as long for the new signal, which only the primary's machine sends. That machine's first wait began 3.4 s later than a backup's.
So the backup's machine gave up 3 s into the server's save. Nothing was lost.

**Fix.** After such a wait, the other machines allow twice as long. The primary's machine still gives up on time, and they follow it.
