# A snapshot of the host's disk saves the files from before `init`

Status: open

**Found by.** The project's own notes. An independent model tester reproduced it.

**How it showed.** A job that reads a snapshot of the disk, or a bind mount of a folder above `data`, exits
with 0. It has the text from before `init`, and no newer file.

**Cause.** `init` leaves the originals under their own names, and a cover only mounts over them.

**Tried.** Nothing was built. Two designs were worked through. Either would give such a job an empty folder
with a note, not the current files, and both move the operator's data.

**Renaming the folder.** That is atomic and keeps its attributes, but is impossible when `data` is a disk or a
bind mount. Under its new name it is also outside the cover, where servers and other jobs would read it.

**Moving its children into a subfolder.** That works on a mount point, but is not atomic, and fails for mounts
and immutable files inside. `init`, `cover --remove` and the package's removal must all find and undo it after
a boot, when nothing is mounted. If a backup was put there meanwhile, undoing it would bring deleted files
back. It is the better of the two, and needs a record on the disk of what was moved.

**Avoiding it.** Name each `data` folder in the job. Once the group is formed and exported, emptying the
host's copy has the same effect as either design.

**Test.** `tests/cluster/test_cover_names.py::test_the_disk_under_a_cover_has_no_stale_files`, which is
expected to fail.
