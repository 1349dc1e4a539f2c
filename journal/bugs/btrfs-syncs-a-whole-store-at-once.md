# On btrfs, each sync of a checkpoint writes all of a store's dirty data

Status: open

**Found by** a model tester, who checked the code's assumptions against the kernel's source.

**How it shows.** With 32 MiB waiting, a sync of 1 MiB wrote all 32 on btrfs, and 2 on ext4. That is safe, but the log's writes then wait behind all that the server has written meanwhile. The pauses have not been measured.

**Cause.** `BlockFile::sync_marked` syncs a store range by range, with `msync`, so that the log waits behind 32 steps at most. `btrfs_sync_file` widens every range to the whole file.

**To try.** Nothing was built. On btrfs, write back the newer steps at the usual pace too, and sync once at the end.

**How to avoid it.** Use ext4, or give the log a device of its own.

**Test.** `OnBtrfs.ASyncOfOneRangeLeavesTheRestWaiting`, an expected failure.
