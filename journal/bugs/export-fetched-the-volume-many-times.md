# An export of a large folder fetched the volume many times

Status: fixed

**Found by** an independent model tester.

**How it showed.** In an earlier trial, an image of a million files, half of them in one folder, took 486 s, and fetched over 9 GB of a volume of 1 GB.

**Cause.** A folder was copied in the order of its names' hashes. Inodes lie in the order of their making, so once a folder's inodes outgrew the
caches, nearly every file fetched a block again.

**Fix.** Up to a million names of a folder are listed at once, and sorted by inode. Larger caches would only have moved the cliff.

**Test.** `LargeFolder.IsCopiedWithOneReadOfEachBlock` in `tests/volume/growth_test.cc`.

**Cost.** About 50 bytes and the name for each entry of the folders that are being copied.
