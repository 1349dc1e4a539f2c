# On btrfs, deleted files kept their room

Status: fixed

**Found by** a model tester.

**How it showed.** A server stored small files and deleted 99 of each 100, nine times over, on btrfs disks of 1,500 MiB. With under 10 MiB of files left, saves got ENOSPC from the seventh round.
The limit fell from 166 to 100 MiB, and the disk had lost 660 MiB while `du` showed about 200.

**Cause.** btrfs frees an extent only once no part of it is in use. The stores overwrite single blocks and punch holes, so a few surviving blocks kept extents of up to 128 MiB.
No size shows that, so the replica took the loss for another program's files.

**Fix.** On btrfs a store is written in place, takes its room with one `fallocate` for each MiB, which makes an extent of that size, and punches out only whole ones.
An older store is copied when its replica starts, since copy-on-write can be turned off only for an empty file.
The same load then had no refusal. The limit went from 168 to 166 MiB, and the disk lost 143 MiB (one run, on a busy machine).

| Rejected, on paper | Why |
|---|---|
| Only turn off copy-on-write | A hole in a large extent still frees nothing, and filling it takes new room |
| That, and never punch | Nothing is lost, but nothing ever returns to the disk's other users |
| Punch only the extents that FIEMAP lists | It merges neighbours, and one survivor keeps 128 MiB or more |
| Rewrite the survivors, which needs no copy at the start | Without CAP_SYS_ADMIN nothing tells how large the extent behind a block is, so it could not know which |
| Refuse btrfs | Groups run on it already |

**Tests.** `tests/volume/whole_extents_test.cc`, which needs root and a loop device.

**Cost.** One more call for each new MiB. Gaps of under 1 MiB stay in the store, which reuses them. btrfs no longer checksums the stores, which have hashes of their own.
A runtime from before 0.7.0 goes on losing room until its server restarts.
