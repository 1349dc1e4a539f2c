# `cover --remove` unmounted the operator's disk

Status: fixed

**Found by.** An independent model tester.

**How it showed.** The `data` folder was a disk of its own, also bound elsewhere. `cover --remove` unmounted
that disk and exited with 1. A restore would have gone to the file system beneath.

**Cause.** It listed each copy of the cover first, and then unmounted by path once for each. The first removal
had already taken the other copy along.

**Fix.** As in [the stopped cover](stopped-cover-shows-bind-mounted-folder.md). The list is also made again
after each removal, so a copy that the kernel did not take along goes too.

**Test.** `tests/cluster/test_cover_names.py::test_removing_a_cover_leaves_the_disk_mounted`.

**Cost.** None.
