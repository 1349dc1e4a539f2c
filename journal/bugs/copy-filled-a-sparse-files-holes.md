# `cp` of a sparse file filled the volume with zeros

Status: fixed

**Found by** a model tester.

**How it showed.** While another file had a lost block, the copy of a file of one block took all 116 MiB of room.

**Cause.** Where blocks cannot be shared, because one is lost or a file is mapped, the copy read and wrote the holes.

**Fix.** It skips the holes that both files have.

**Test.** `HolesStayHolesWhereBlocksAreNotShared` in `tests/process/copies_test.cc`.

**Cost.** A look-up in the index for each block that is copied.
