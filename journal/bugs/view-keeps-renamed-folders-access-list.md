# A view applied a renamed folder's old access list

Status: fixed

**Found by.** An independent model tester.

**How it showed.** A user was taken off a folder's list, and the folder was renamed. She then read a new file
in it through a view, and `rsync -A` saved the old list.

**Cause.** The kernel caches access lists on the node. It drops them when it checks a known name again, but
not when a new name leads to a known node.

**Fix.** A lookup that gives a known folder first tells the kernel to drop what it has of it. Making the list
part of the folder's identity was not tried: it would give ESTALE to every job inside a folder whose list
changes.

**Test.** `tests/cluster/test_mount_guards.py::test_a_renamed_folder_has_its_present_access_list`.

**Cost.** Up to two more calls for each folder in use, twice a second. Not measured.
