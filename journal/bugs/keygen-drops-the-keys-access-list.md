# Rotating the key dropped its access list, and opened it to its group

Status: fixed

**Found by.** An independent model tester.

**How it showed.** After `keygen --add` the listed user could not read the key, and the file's whole group
could.

**Cause.** The new file got the old one's mode, whose group bits were the list's mask, and not the list.

**Fix.** `rewrite_file` copies the list before the mode and the content, and removes one that the draft
inherited from its folder.

**Test.** `tests/cluster/test_operations_overlap.py::test_rotating_the_key_keeps_its_access_list`.

**Cost.** None.
