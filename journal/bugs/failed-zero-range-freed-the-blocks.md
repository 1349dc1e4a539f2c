# A failed `FALLOC_FL_ZERO_RANGE` erased the range and freed its blocks

Status: fixed

**Found by** two independent model testers. On a full volume the call gave ENOSPC, the content was gone, and an
overwrite in place then failed too.

**Cause.** It punched a hole and then allocated, as two steps, each with its own account of the room.

**Fix.** The volume does it as one operation, which first checks that the range's holes fit.

**Test.** `test_full_volume.py::test_files_on_a_full_volume_can_be_saved_over_and_zeroed`.

**Cost.** None.
