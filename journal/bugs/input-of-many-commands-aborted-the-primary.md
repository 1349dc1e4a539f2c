# The input of 64 commands aborted the primary

Status: fixed

**Found by** an independent model tester.

**How it showed.** While the log's window was full, 64 commands sent 1 MiB each. At the next entry the primary
aborted, since that passed the largest size. Nothing was lost.

**Cause.** Every waiting control went into one entry.

**Fix.** Callers' messages and the host's answers fill 8 MiB of an entry, and the rest waits in order. Other controls
never wait, since a start or a kill is tied to the entry that it was meant for.

**Test.** `ControlBudget.SpreadsBulkOverEntriesInOrderAndDelaysNothingElse`. It tests the new function, so it cannot
be run on 0.3.0; the tester's script showed the abort there, and passes now.

**Cost.** None.
