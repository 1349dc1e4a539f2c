# A damaged log was kept for good, and filled the disk

Status: fixed

**Found by** an independent model tester, on a disk of the size that the manual asks for.

**How it showed.** One byte of a 256 MiB log went bad. 250 MiB stayed in `log/damaged`, and the replica
later left its group with "No space left on device".

**Cause.** Nothing deleted the folder. A message left that to the operator.

**Fix.** `SetAsideKeeper` deletes it once the replica has durably stored a new entry under a whole promise
with no floor. The promise alone would be a little too soon: a witness that is heard later can still set a
floor, which only the kept log may reach.

**Test.** `SetAside.IsDeletedOnceTheReplicaHasCaughtUpAndNoSooner` in `tests/log/set_aside_test.cc`, and
the end of `test_logs_that_read_wrongly_at_a_start_are_taken_up_again`.

**Cost.** None. The salvage still needs room for a second copy of the live entries, and says so if it has none.
