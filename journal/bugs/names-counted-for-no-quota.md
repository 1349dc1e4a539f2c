# Hard links filled the volume past any quota

Status: fixed

**Found by** a model tester.

**How it showed.** Under a limit of 1 MiB, links to one empty file took 14 MiB.

**Cause.** A directory counted as one block, and a name or an inode as none.

**Fix.** A directory's buckets count for its owner. Since that may be root, every 16 names of a file count as a block for the file's owner too. Unless files have their own limit, one on size allows one file for each block.

**Wrong guesses and failed tries.** The buckets were first put in the directory's `st_blocks`. A recount would then have changed what snapshots show.

**Test.** `WayRoundAQuota` in `tests/process/quotas_test.cc`.

**Cost.** Counts rise. At a limit, moving a file to a folder whose bucket is full gives EDQUOT.
