# A listing of a dropped snapshot ended early, with no error

Status: fixed

**Found by** a model tester, by reading.

**How it showed.** A program was listing a snapshot's folder when the snapshot was dropped. It got some of the names, and success.

**Cause.** The folder answered like a removed one, with ENOENT. The C library takes that for the end, since a removed folder is empty.

**Fix.** It gives ESTALE.

**Test.** `AListingOfOneThatIsDroppedFails` in `tests/process/snapshots_test.cc`.

**Cost.** None.
