# A bad block of a program crashed every restore of a forked server
Status: fixed

**Found by** a model tester.

**How it showed.** One bit flipped in a replica's copy of a program that has its code in its first segment. Its runtime then died of SIGSEGV in every restore. With a different bad block on each replica, the group stayed down.

**Cause.** A file with a bad block is paged instead of copied whole, and that was found out as it was first mapped. By then the restore had chosen a protection that suits only a whole copy.

**Fix.** A restore opens every mapped file before it plans anything.

**Test.** `LostMapping.AFamilyThatSharesItsOwnPageOfAFileWithABadBlockIsRestored` in `tests/process`.

**Cost.** None.
