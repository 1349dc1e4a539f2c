# Under a cover, some stale files stayed where a snapshot shows them

Status: fixed for immutable files, and for folders that are mounted read-only on themselves. `init` refuses other read-only mounts and network file systems

**Found by** the notes of [the first fix](snapshots-save-the-stale-original.md), and then reproduced.

**How it showed.** An immutable or append-only child kept its name on the disk, with its content from before `init`. If the `data` folder itself was
immutable, everything did. So did all files on a read-only mount or a network file system, and there nothing said so.

**Cause.** Linux refuses to rename such a file, or anything in such a folder. The other two were left out on purpose.

**Fix.** The cover service lifts the flag, moves, and sets it again (`view/pins.cc`). The flag is first written down in the aside folder, so the next run restores it after a crash.
An immutable `data` folder has no aside folder before the first step and after the last. A crash just there loses its flag, and no file.

**Tried for the rest, and failed.** A build without the two exceptions was run on each kind:

| Place | Result |
|---|---|
| A read-only bind mount | The move worked, and emptied the source folder, which is not in `data` and may be anybody's. That is worse than the fault |
| A read-only file system | EROFS |
| One folder mounted twice through FUSE (bindfs), standing in for a file server with two clients | The aside folder did not come back as root's with mode 1700, which is how it is recognised. Had it worked, the other client would have lost its files. The test machine's kernel had no NFS or SMB |

Nothing else can work, since a snapshot reads the file system itself and these cannot be changed, or not for this host alone.
So those stay in place. The service's log and `doctor` now name the first such place in each folder. A read-only mount is stale only if the server writes where it
could not before. A file server's own snapshots are stale from the first write, so back up the view or an export.

**Since 0.7.0** `init` refuses them, unless it is given `--accept-stale-files`. Each replica reports its host's network and read-only file systems. Its service makes every mount read-only,
so a read-only mount of a writable disk is seen only on the host where `init` runs. A mount that is made later is still only named by `doctor`.
The other design was to import from another folder and refuse any `data` path that is not empty. It would delete about 800 lines, but stored data and the tutorial depend on `init` in place.

**Tests.** The first two in `tests/cluster/test_cover_leftovers.py`, which failed before the fix. The first kills `cover --remove` at its first six renames.
`test_a_read_only_mount_under_a_cover_has_no_stale_files` has a folder that is mounted on itself, whose files are nobody else's.
`test_init_refuses_a_folder_whose_files_cannot_be_set_aside` has the rest. No test has a network file system.

**Cost.** The service needs CAP_LINUX_IMMUTABLE. Each flagged name takes four more syncs.
