# A forking server's checkpoint filled every disk, and the group stayed down

Status: fixed

**Found by** a model tester, with no fault.

**How it showed.** Thirty children shared a heap of 40 MiB, on disks of 1 GiB. At the first checkpoint two replicas' logs failed. Restarting them, and `restart --force`, did not help.

**Cause.** Only processes of up to 32 MiB stored each distinct page once. Larger ones were each stored whole, though the manual allows twice what the server has touched.
The unfinished image then kept its blocks. Only a runtime gives those back, and none starts while the log cannot be opened.

**Fix.** If over two large processes are related, all of them store their pages in the pool. And a replica that starts on a full disk first frees what no checkpoint uses, whatever had filled it.

**Why not for two.** Redis forks once to save a heap of many GiB. The pool takes some 50 bytes of memory for each page, and scatters it on the disk.

**A wrong guess.** We first left out processes whose stacks were parked or folded, as rare. A second tester filled the disks with sixteen workers of 80 idle threads.

**Tests.** `Memory.AHeapThatManyWorkersShareIsStoredOnce`, `Memory.AHeapIsStoredOnceThoughItsWorkersStacksAreParked` and `OnARealDisk.AnUnfinishedImageIsFreedWithoutARuntime`.

**Cost.** Such a family's restore takes 16 bytes of memory for each page of each member, and reads one page at a time. The format is the same.
