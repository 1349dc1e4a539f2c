# The source of a rebuild committed no checkpoint

Status: fixed

**Found by** an independent model tester.

**How it showed.** During a rebuild onto a slow disk, `export` and new views timed out with "is writing a
checkpoint", and the source's log grew.

**Cause.** A peer's wish for the present checkpoint held back every commit until the log was full. That
rule was older than commits that keep the copied checkpoint readable, and had outlived its reason.

**Fix.** A commit waits only if the copied checkpoint would not be kept, as on a nearly full disk, and
then only while nobody wants a later one.

**Tests.** `Schedule.APeerThatIsCopyingDoesNotDelayACommitThatSomeoneWants`, and the test of
[the bad block](bad-block-blocks-every-copy.md).

**Cost.** The source keeps two checkpoints' blocks for as long as the copy takes.
