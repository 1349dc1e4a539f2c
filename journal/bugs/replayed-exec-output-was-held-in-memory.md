# A new primary held all replayed output of `exec` in memory

Status: fixed

**Found by** an independent model tester, as what [the fix for clients' output](replayed-output-was-held-in-memory.md) left.

**How it showed.** A command gave 1.5 GiB and ended, and all three lost power. The elected replica grew to about 1 GiB
as it replayed.

**Cause.** It queued every reply of the replay, and sent none until the whole log had run.

**Fix.** It drops the replies of inherited entries. A caller asks each new primary again for whatever it has not taken,
and the runtime keeps that much.

**Test.** `EffectsTest.ANewPrimaryKeepsNoJobsReplyFromTheLogThatItReplays`.

**Cost.** None.
