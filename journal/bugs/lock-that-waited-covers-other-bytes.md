# A lock that has waited covers other bytes than were asked for

Status: open

**Found by** a model tester, by comparing with Linux. 0.7.0 has it.

**How it shows.** A process asks with `F_SETLKW` for a file's last record, counted from `SEEK_END`, and waits. The holder appends a record and lets go. The waiter is given the new last record, and a third process can lock the one that it asked for.

**Cause.** A call that blocks is run again from its start. So `range_of` in `runtime/io/lock_calls.cc` reads the request, the file's size and its offset again, where Linux fixes the range once. By reading, `lockf` on a shared offset does the same.

**A fix to try.** Keep the range and its type in the call's state. Other calls that wait also read their arguments again: `sendmsg` its descriptors, `writev` its vector, and `select` its sets.

**Test.** `LockWaits.EndWithTheRangeThatWasAskedFor`, an expected failure.
