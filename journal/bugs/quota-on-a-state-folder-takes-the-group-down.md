# A quota on the state folders takes the group down

Status: fixed in part

**Found by** a model tester, with state folders on btrfs subvolumes that had a limit of 600 MiB, as containers' volumes have.

**How it showed.** The server was offered 1.6 GiB. Two replicas met EDQUOT and stopped, so nobody could delete anything. `status` said only "nothing listens there", and only the replicas' logs named the quota.

**Cause.** `DiskShare::measure` went by `statvfs`, which on btrfs ignores such limits.

**Fix.** It reads the limit of the state folder's subvolume from `/sys/fs/btrfs`, with what is used and reserved. If that leaves less than the replica's part of the free space, the subvolume counts as a disk of its own.

**Left.** Replicas still cannot see a limit on several subvolumes together, or one in a container that hides that part of `/sys`. Users' quotas on ext4 and XFS are probably alike, but were not tried.
Several state folders in one limited subvolume each count on all its room. The check that a copy fits, before a rebuild, goes by `statvfs` alone.
Taking the size at the first EDQUOT for the disk's would cover every kind of quota. That was not tried.

**Tests.** `DiskShareOnBtrfs.ALimitOnASubvolumeIsTheSizeOfItsDisk`. `DiskShareOnBtrfs.SoIsOneOnSeveralSubvolumesTogether` is an expected failure.

**Cost.** Each look at the free space opens the state folder once more, and on btrfs reads a few small files.
