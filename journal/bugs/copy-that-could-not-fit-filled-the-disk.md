# A copy that could not fit filled the disk, and took out another group's replica

Status: fixed

**Found by** a model tester, who moved a replica with 256 MiB of files to a shared disk with 175 MiB free.

**How it showed.** `prefill`, or the empty replica, copied until ENOSPC and left the partial copy. The other group's replica could write no checkpoint, and stopped running its server.

**Cause.** Nothing compared the checkpoint's size, which the source's first answer gives, with the free space.

**Fix.** What the folder still lacks must fit in the free space, less what the disk's replicas need. That is checked at every answer, and a first copy that fails it is deleted.

The first fix looked only at the checkpoint, and the tester's rebuild still filled the disk. The source's checkpoint was of entry 1, and the replay of the log wrote the other 250 MiB.
So a first copy also asks its source how large the files are now. A replica that already has a checkpoint can still outgrow its disk by replay.

A replica's own share of the disk would have been the obvious limit, and is wrong: an empty replica's share is an equal part of the free space, which can be less than a copy
that fitted there an hour ago. Copies reserve nothing from each other. As the disk fills, the one that lacks most fails the check first, so the other ends.

**Test.** `test_a_copy_that_cannot_fit_takes_no_room` in `tests/cluster/test_protection.py`. None covers two copies at once.
