# `init` accepted more files than the group had room for

Status: fixed

**Found by** an independent model tester.

**How it showed.** `init` imported 424 MiB where the room for files was 257 MiB, and exited with 0. The server could store nothing new.

**Cause.** The import stopped only at a full disk, and only on the first replica. The room is far less than the disk, since checkpoints need the rest.

**Fix.** `init` sends the least of `volume_limit` and the three replicas' rooms. The first replica compares the finished volume with that, and
removes it if it is larger. `--accept-full-volume` is for a restore onto whatever disks are left.

**Rejected without a try.** Stopping the import at the limit would fail sooner, but could not say how much room is needed. Adding up the files
beforehand would walk the tree twice, and repeat the volume's rules for holes, links and index blocks.

**Test.** `tests/cluster/test_init_room.py`, which failed before the fix.

**Cost.** The refusal comes after the import.
