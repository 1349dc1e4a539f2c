# Files that were moved from `/tmp` passed a user's quota

Status: fixed

**Found by** a model tester.

**How it showed.** A server wrote each upload to `/tmp` and renamed it. A user stored 100 MiB under a limit of 10.

**Cause.** Scratch files counted for nobody, and a move checked only folders' limits.

**Fix.** They count for their owner. `rename` and `link` also check the owner's room when a file leaves scratch.

**Test.** `AUserAtTheLimitHasAFewScratchFilesButCannotMoveThemIn` in `tests/process/quotas_test.cc`.

**Cost.** None.
