# A lock that had waited covered other bytes than were asked for

Status: fixed

**Found by** a model tester, by comparing with Linux. 0.7.0 has it.

**How it shows.** A process asks with `F_SETLKW` for a file's last record, counted from `SEEK_END`, and waits. The holder appends a record and lets go. The waiter is given the new last record, and a third process can lock the one that it asked for.

**Cause.** A call that blocks is run again from its start. So `range_of` in `runtime/io/lock_calls.cc` reads the request, the file's size and its offset again, where Linux fixes the range once. By reading, `lockf` on a shared offset does the same.

**Fix.** The call keeps its range while it waits. `sendmsg`, `writev` and `select` still read their arguments again, which shows only if another thread changes those during the call.

**Test.** `LockWaits.EndWithTheRangeThatWasAskedFor`.

**Cost.** None.
