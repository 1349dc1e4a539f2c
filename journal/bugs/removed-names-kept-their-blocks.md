# Removed names kept their blocks

Status: fixed

**Found by** a model tester.

**How it showed.** Bob made and removed 1,500 long names in each of Alice's folders. They used up 3.6 MiB of her quota, which `du` did not show.

**Cause.** A directory's buckets were freed only with its last name.

**Fix.** An empty bucket is merged with its neighbour. Those that a snapshot sees apart stay so, since a version finds its buckets in the newer ones. So do those that are empty already, until a name passes through them.

**Test.** `RemovedNamesGiveBackTheirBlocks` in `tests/process/saving_test.cc`. The volume's random tests check the snapshots.

**Cost.** Removing a bucket's last name reads its neighbour.
