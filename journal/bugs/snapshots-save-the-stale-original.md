# A snapshot of the host's disk saved the files from before `init`

Status: fixed

**Found by** the project's own notes. An independent model tester reproduced it.

**How it showed.** A job that read a snapshot of the disk, or a bind mount of a folder above `data`, exited
with 0. It had the text from before `init`, and no newer file.

**Cause.** `init` left the originals under their own names, and a cover only mounted over them.

**Fix.** Once the guard is on, the cover service moves the folder's children into `understudy-before-init/files`,
beside a note (`view/aside.cc`). They go back before the guard is removed. Such a job now has no file under its own
name. It cannot have the current ones, which are only in the state folder.

| Danger | Answer |
|---|---|
| A crash in the middle | Each step is one rename, and the list of names is durable first. Either direction resumes either |
| A boot takes the mounts | `NAME.covered` is written before the move. `cover --remove` reads those records and the configuration |
| A backup is put there meanwhile | It is not on the list, so nothing is merged. Folders without files do not count, since services make those at a boot |
| A mount inside would be carried along, and fail at the next boot | The way to it stays, and each folder on it has its own aside folder |
| `init` imports the aside folder | It refuses, after waiting 5 s for a service that is about to put the files back. `check`, which keeps nothing, reads through it |
| Another group has yet to import the folder | The files stay in place, or go back, until that group is formed |

**Rejected without a try.** Renaming the folder is atomic, but impossible when `data` is a mount. Letting `init`
read through the aside folder would race with the move, and would silently restore stale files from a snapshot's backup.

**Left.** Immutable files, read-only mounts and network file systems: see [the sequel](some-stale-files-stayed-in-place.md).

**Test.** `tests/cluster/test_cover_aside.py`, which kills the service and `cover --remove` at every step.
`test_the_disk_under_a_cover_has_no_stale_files` fails on 0.3.0.

**Cost.** One rename for each name at the top of the folder. The service needs CAP_FOWNER, for sticky folders.
