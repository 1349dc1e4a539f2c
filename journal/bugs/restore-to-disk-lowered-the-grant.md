# A primary that was restored to disk got an idle server killed

Status: fixed

**Found by** a model tester. The low count was a known lead, but its effect was not.

**How it showed.** Other programs crowded two machines. One of those replicas restarted, restored the server to its disk, and led for a moment. The next primary killed the server, which had never grown.

**Cause.** Pages in the file count for nothing, so that primary logged 25 MiB for 449, and the grant fell to that for good. The next one compared its own true figure with it.

**Fix.** Each replica [keeps a grant of its own](../weighing.md#the-rule), which falls only to what it has weighed, with the file. Counting the file in the logged figure was rejected: a server that no longer fits any machine could then open no descriptor.

**Tests.** `MemoryAccount.TheGrantFallsNoFurtherThanWhatTheServerHolds`, and `test_a_primary_that_was_restored_to_disk_gets_nothing_killed`, which is marked `slow`.

**Cost.** A replica that has just started takes what it first weighs for granted, so as primary it may kill a growing server a quarter later than the others would.
