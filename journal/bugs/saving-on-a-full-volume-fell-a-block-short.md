# Saving over a file on a full volume fell one block short

Status: fixed

**Found by** an independent model tester, who ran the case of [an earlier bug](saving-on-a-full-volume-emptied-the-file.md) again.

**How it showed.** On a full volume, `sftp put` of a new version of a document, of the same 512 KiB, failed after 508 KiB. It did so in 4 runs of 4.

**Cause.** An emptied file whose index is cold now leaves its blocks to the reaper, in a new inode. If that inode is the first in its block of the
table, it takes a block. The room that was kept for the file was the fall in the volume's use, and so lacked that block. The older test's inode had neighbours.

**Fix.** At least what went to the reaper is kept (`Cut` in `runtime/fs/growth.cc`). Freeing the file at once on a full volume was not tried, since it would pause all clients for the disk.

**Test.** `tests/cluster/test_saving_over.py`.

**Cost.** The volume may be a block further into its reserve until the reaper has finished.
