# Emptied copies filled the volume past a quota

Status: fixed

**Found by** a model tester.

**How it showed.** A user with a quota of 5 MiB copied a file on the server and saved over both, 40 times. That filled a volume of 64 MiB for an hour.

**Cause.** A block with two links stayed on the server's account, even if both were old versions'.

**Fix.** The background count adds up the versions' links to each run of shared blocks. The version that brings the sum to the pool's count takes the run off the account.

**Test.** `VersionsThatShareBlocksOnlyWithEachOtherTakeNoRoom` in `tests/process/rescue_test.cc`.

**Cost.** A count keeps up to 65,536 runs in memory. Blocks beyond those stay on the account, which takes a file cloned in that many pieces.
