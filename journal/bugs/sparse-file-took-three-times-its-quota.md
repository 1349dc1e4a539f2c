# A sparse file took three times its quota

Status: fixed

**Found by** a model tester.

**How it showed.** A user who was charged 19.4 MiB filled a volume of 64, with one byte in each 256 MiB of a file.

**Cause.** Index blocks counted for nobody.

**Fix.** What index a file has beyond that of a dense one is counted. Each change measures the index above its range, before and after. The sum is a new last member of the inode's record, in what was padding. A runtime that finds counts from 0.5.0 goes through all files again.

**Wrong guesses and failed tries.** An upper bound from the size and the blocks would need no member. But 10 MiB in a file that is then extended to 10 GiB would count as 20, and what is allocated past the end not at all. Counting all of the index would have refused a file of just its quota's size. The first version missed `fallocate`, which the test found.

**Test.** `WayRoundAQuota` in `tests/process/quotas_test.cc`. `TheIndexOfSparseFilesAndTheBucketsOfDirectoriesAreCountedExactly` in `tests/volume/quotas_test.cc`.

**Cost.** With quotas, two short walks of the index for each write. The first count of a sparse file reads a block for each 256 MiB that has data, and holds up the server meanwhile. A dense file's index still counts for nobody: 0.4% of a large file, and half as much again for one of two blocks.
