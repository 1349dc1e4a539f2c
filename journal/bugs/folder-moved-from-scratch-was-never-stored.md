# A host folder that was moved from `/tmp` into `data` was never stored

Status: fixed

**Found by** an independent model tester. `understudy exec -- mv` of an unpacked folder exited 0, and the
server read its files. The export had an empty folder, and so had the server once the host's `/tmp` was cleared.

**Cause.** A host folder in scratch is an empty folder of the volume that remembers a host path. `rename`
moved that, and the files went on showing through from the host.

**Fix.** A rename from scratch into `data`, or the other side of an exchange, looks through the whole tree.
If a host file shows anywhere in it, the call gives EXDEV, and `mv` copies. Otherwise the tree forgets its
host paths, so that files which the host gains later do not turn up in `data`.

Copying the tree inside the call was weighed and not built. A call runs again from its start after each
question to the host, so it would be quadratic, and would still need EXDEV for a file that is too large or
unreadable. Giving EXDEV for every folder that has a host path would be simpler, but after an upgrade all
scratch folders have one, the server's own too.

**Test.** `test_data_folders.py::test_no_folder_leaves_scratch_without_the_hosts_files`.

**Cost.** Such a rename visits each folder of the tree. Not measured.
