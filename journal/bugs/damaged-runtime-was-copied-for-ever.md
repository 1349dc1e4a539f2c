# A replica with a damaged runtime program copied checkpoints for ever
Status: fixed

**Found by** the first test of that case, before any release.

**How it showed.** After an upgrade, the replica reported a bad block, copied "0 of 5,828,608 bytes" from a peer, and began again.

**Cause.** The program is read as a reader of the volume would, and readers leave no mark of damage. Without one, a copy trusts every block whose hash in the index matches.

**Fix.** Loading the program marks the folder. Waiting for the scrub would have mended it too, but days later.

**Test.** `test_a_damaged_runtime_is_fetched_again`.

**Cost.** None.
