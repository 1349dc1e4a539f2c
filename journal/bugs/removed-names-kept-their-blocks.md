# Removed names kept their blocks

Status: fixed

**Found by** a model tester.

**How it showed.** Bob made and removed 1,500 long names in each of Alice's folders. They used up 3.6 MiB of her quota, which `du` did not show.

**Cause.** A directory's buckets were freed only with its last name.

**Fix.** An empty bucket is merged with its neighbour. Those that a snapshot sees apart stay so, since a version finds its buckets in the newer ones. A model tester showed that they then outlasted the snapshot. So when a version is freed, a folder that counts for a quota with more buckets than names is merged whole.

**Test.** `RemovedNames*` in `tests/process/saving_test.cc`. The volume's random tests check the snapshots.

**Cost.** Removing a bucket's last name reads its neighbour. Merging a whole folder takes as long as listing it. Until the snapshot is dropped, the buckets still count for the folder's owner.
