# A volatile disk sometimes flushed its cache by itself

Status: fixed. The test was at fault.

**Found by** an independent model tester, who ran `test_a_volatile_disk_tears_what_was_not_synced` 50 times. Once, all of an unsynced write was kept.

**Cause.** ext4 zeroes a new file system's inode tables in the background, starting within 5 s of the mount, and flushes the disk as it does.
Four idle disks saw 1 to 71 flushes in their first 5.5 s. With `noinit_itable`, four saw none.

**Fix.** Both layers are mounted with that option. Only the lower was.

**Cost.** None. The audit's power losses now lose more.
