# The cover emptied a folder outside `data`

Status: fixed

**Found by** a model tester.

**How it showed.** A host's web folder was bind-mounted into a jail inside `data`. The cover service moved all its files into `understudy-before-init`, so the host's other services lost them.

**Cause.** The service entered every mount below the folder, and never asked where else that was mounted.

**Fix.** `Disks` (`base/aliases.cc`) works out all names of a folder from the table of mounts. Children are moved only if each name lies in the `data` folder, and a mount
inside only if it is a disk's. A part of a file system whose rest is not mounted here, as in a container, counts as outside. The service puts back what 0.5.0
had moved in such a place. The `data` folder itself is the group's under any name.

**Test.** `test_bind_mounts_are_neither_split_nor_emptied` in `tests/cluster/test_cover_leftovers.py`.

**Cost.** None.
