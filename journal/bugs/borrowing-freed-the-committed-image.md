# A borrowing primary gave back its committed memory image

Status: fixed

**Found by** an independent model tester, by reading, and then with a unit test. No release had the fault.

**How it showed.** For a moment before each commit of a [borrowed image](../borrowed-images.md), the primary's committed checkpoint could have
holes. It took 16 MiB of changed memory. A crash in that moment left a damaged checkpoint, so that disk no longer held the whole state.

**Cause.** The runtime takes a fetched image by loading its store again, which makes the new blocks count as the committed ones. It let
free space be given back from then on, though the files' sync and the manifest's rename were still to come.

**Fix.** Nothing of that store is given back until the manifest is in place.

| Option | Verdict |
|---|---|
| Load the store with the old blocks marked as kept | More code for the same effect, since nothing is allocated there before the commit |

**Test.** `BorrowedImage.TheOldOnesSpaceIsNotGivenBackBeforeTheCommit`. The test of power loss at every step had missed it, because it never gave space back.

**Cost.** None.
