# One lost block failed every export, and nothing named the file

Status: fixed

**Found by** a model tester.

**How it showed.** A block was bad on all three disks. Each live export said that a replica had hung up, and saved nothing.

**Cause.** A replica hung up on a reader when it met damage.

**Fix.** It answers that the block is damaged. If all that answer say so, the export names the file, and `--skip-damaged` works on a running group too. Replicas of 0.5.0 still hang up.

**Test.** `FetchedFiles.ABlockThatIsBadEverywhereCostsOnlyItsFileWhichIsNamed`.

**Cost.** One byte at the end of an answer.
