# After a restart of all three, a late packet could fit the next connection

Status: fixed

**Found by** a model tester. With both stacks restored from a later checkpoint, 12 of 7,943 connections began within 4 MiB before the last one's end.

**Cause.** Only the replicas' memory had [those ends](late-packet-fitted-the-next-connection.md). A rebuilt replica lacked them too.

**Fix.** `Streams` keeps the last 16,384, so they are in every checkpoint, and a `Stack` starts from them.

**Test.** `Late.SoDoesOneThatKnowsOfItOnlyFromACheckpoint`.

**Cost.** Up to 640 KiB in the runtime and in each checkpoint.
