# After a restore, the handle of one scratch folder opened another

Status: fixed

**Found by** an independent model tester, by reading, and then reproduced.

**How it showed.** A server took handles for 500 of the host's folders below `/tmp`, all with one time of change, as an unpacked archive has. The group went back to an
earlier image. Other folders then got handles with the same bytes.

**Cause.** A [handle](../file-handles.md) tells two files of one number apart by their time of birth. The volume's copy of a host's folder was born at the original's time of change.

**Fix.** The copy is born when it is made. Its other times are still the host's. Of the other places that make an inode, only the nameless copy of a host's file takes no time from the clock, and it has no handle.

**Option that lost, untried.** Refusing handles for such copies: a server could no longer export a folder of its own below one.

**Test.** `test_scratch_folders_of_one_age_do_not_share_handles_after_a_restore` in `tests/cluster/test_file_handles.py`, which failed before the fix.

**Cost.** `statx` shows a later birth for such a folder.
