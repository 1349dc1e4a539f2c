# After a few seconds of read errors, each replica wrote over its own sound checkpoint
Status: fixed

**Found by** a model tester, on the real programs.

**How it showed.** All three disks failed reads for 8 s, and lost nothing. Once they were well, each replica's mending destroyed its checkpoint. The group never served again.

**Cause.** A sink took a manifest that could not be read just then for a blank one, and so every block for free. It was kept for the next try, which read the real checkpoint and wrote it over itself.

**Fix.** Such a sink takes every present block for used, so a copy from a peer overwrites nothing either. Mending refuses it, and the next try makes a new one.
A block that reads as zeros is no longer reused for one of zeros, since that is also how a failed read looks.

**The same mistake elsewhere.** Another model tester had such a replica accept a peer's checkpoint without a block of which it had the last sound copy. A sink now gives up no block
while its own disk fails reads, and one without a usable manifest looks through its blocks by hash.

**Tests.** `ASinkThatCouldNotReadTheManifestOverwritesNothing`, `NorIsItUsedForMending` and `NoneIsCopiedAsLostThatOnlyASinkWithoutItsManifestHas` in `tests/volume`.

**Cost.** A replica whose manifest is really lost reads all its blocks before it copies.
