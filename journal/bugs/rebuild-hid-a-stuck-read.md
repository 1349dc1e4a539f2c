# A rebuild hid that a disk's reads were stuck

Status: fixed

**Found by** the simulator, in one seed of 2,000.

**How it showed.** A primary left for a stuck read, fell behind and copied a checkpoint. It then said that it was ready, though its disk still answered no read.

**Cause.** Reads were timed for each life of the runtime, and the new life had nothing to read.

**Fix.** A read that is overdue when the runtime stops goes on counting until another finishes, for at most 10 s. Repeating the read
would be exact, but the copy has replaced the blocks that it named.

**Test.** `AbandonedRead` in `tests/replica/loads_test.cc`, and the simulator's `stick_loads`.

**Cost.** A disk that recovers while nothing is read counts as stuck for up to 10 s more.
