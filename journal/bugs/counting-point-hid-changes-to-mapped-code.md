# A counting point hid later changes to generated code in a file

Status: fixed

**Found by** a model tester.

**How it showed.** A server compiled each request into a memfd, and ran it through a private mapping. After one long request it answered 10 x 5 = 30, on all replicas.

**Cause.** The patch gave the process its own copy of the page. The test for code that may be patched was not the one for code that may change.

**Fix.** One test, `may_patch`, admits the sites of calls and of points. It leaves out all live code.

**Test.** `CountingPoints.LeaveGeneratedCodeInAFileAlone`.

**Cost.** Calls in such code always trap.
