# Replicas on btrfs subvolumes each counted on the whole disk

Status: fixed

**Found by** a model tester, who gave each state folder a subvolume, as the manual advises.

**How it showed.** Seven groups filled their volumes and overwrote their files. Most of their replicas failed with ENOSPC, where the servers should have been refused first.

**Cause.** Replicas found those that share their disk by `st_dev`, and told them apart by the inode number of a marker. On btrfs each subvolume has a device number and inode numbers of its own.

**Fix.** The device is the one that the mount table gives, and replicas whose markers have one number are counted one by one. The warning about a log on the state folder's device goes by the same number.

**Test.** `DiskShareOnBtrfs.SubvolumesShareIt`.

**Cost.** Each measurement of the disk reads the mount table. Amid a roll, a replica of 0.7.0 on another subvolume is counted only if its folder lies beside this one.
