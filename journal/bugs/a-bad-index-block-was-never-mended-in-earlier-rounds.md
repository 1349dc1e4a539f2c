# A bad index block was never mended in earlier rounds

Status: fixed

**Found by** a model tester.

**How it showed.** New rounds fetched the file again. All earlier ones lost it, and the log said that no replica had the block.

**Cause.** A borrowed index block holds the lender's addresses, so only content was mended in place.

**Fix.** The index block is built again. Its children are found by their hashes among the blocks that the round uses and no longer reaches. If a child is bad too, or another lost index block has an equal child, it stays damaged and is reported.

**Test.** `Rounds.AnyBlockThatAReplicaStillHasIsMendedInEveryRound` in `tests/volume/rounds_test.cc`.

**Cost.** Mending an index block reads all of that round's index.
