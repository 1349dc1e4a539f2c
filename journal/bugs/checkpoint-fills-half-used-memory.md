# A checkpoint doubled half-used memory, and the server was killed within its limit

Status: fixed

**Found by** an independent model tester, with no fault.

**How it showed.** A server had written 52% of a table's pages, and read them all. It used 933 of 1,018 MiB, and the group killed
it for memory after the first checkpoint.

**Cause.** [Huge pages](huge-pages-inflate-sparse-memory.md) were made where 480 of 512 pages were present in the frozen copy. A page that
was only read is present, and takes no memory. The list was also stale when it was used, as two further tests showed: memory that the server
freed during the checkpoint was filled again, and what it had since shared with a new child was copied.

**Fix.** The frozen copy only names candidates. The helper waits until that copy has ended, and just before it joins each 2 MiB up, counts the
pages that the live process alone has (`PageMap::count_unshared`). Counting the frozen copy's non-zero pages would have cured only the first symptom.

**Tests.** `Memory.PagesThatWereOnlyReadStayFreeAfterACheckpoint` and `Memory.WhatIsFreedOrForkedDuringACheckpointTakesNoMoreAfterIt` in
`tests/process/memory_test.cc`.

**Cost.** One read of the page map for each candidate, in the helper; not measured.
