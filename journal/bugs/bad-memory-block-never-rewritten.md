# A block of unchanged memory that was bad on all disks was never written again

Status: fixed

**Found by** an independent model tester.

**How it showed.** All three running servers had the page right. The scrub reported it, more checkpoints
were committed, and it stayed bad. After a power loss the group never came back.

**Cause.** A checkpoint writes only blocks whose hash has changed, and the scrub mended only from peers' disks.

**Fix.** If a flaw in the attachments outlasts a mending, the scrub asks for a checkpoint that shares no
attachment with the last. Rewriting only the bad block would be cheaper, but a bad index block hides which
blocks those are, and clearing the tree needs no reading at all.

**Test.** `test_memory_that_is_bad_on_every_disk_is_written_again` in
`tests/cluster/test_recovery_last_copy.py`, which fails on 0.3.0.

**Cost.** One checkpoint that writes all memory. It comes with the next log entry.
