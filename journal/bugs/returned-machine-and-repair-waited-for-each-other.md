# A returned machine and a repair waited for each other

Status: fixed

**Found by** a model tester.

**How it showed.** Of four machines, one was replaced while it was away, and another died. The first returned, and the group stayed at two replicas.

**Cause.** It kept its old folder until the group had three copies, and made no offer while it had that folder.

**Fix.** Two copies are enough if this machine could take whichever seat is overdue.

**Test.** `Displaced` in `tests/machine`.

**Cost.** None.
