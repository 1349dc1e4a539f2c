# A weighing never saw the memory that was restored to the disk

Status: fixed

**Found by** a new test, which looked for that file among the runtime's descriptors, as the weighing did, and found none. No kill was shown.

**Cause.** The file is closed when the restore ends, and only mappings keep it. So [a replica's grant](restore-to-disk-lowered-the-grant.md) could fall to the part of the server that is in memory.

**Fix.** The weighing reads each process's mappings. Keeping the file open would have held its space until the runtime ends.

**Test.** `Weighing.FindsMemoryOnTheDiskThoughItsFileIsClosed`.

**Cost.** One more file of `/proc` for each process in a weighing, which has a thread of its own.
