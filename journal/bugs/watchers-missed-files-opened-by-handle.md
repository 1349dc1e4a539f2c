# A folder's watchers missed what NFS clients wrote
Status: fixed

**Found by** a model tester.

**How it showed.** Samba and Ganesha served one folder. An SMB client's change notification never came when an NFS client saved a file.

**Cause.** An event needs the file's name, and Ganesha opens files by their handles. Linux has the name in its cache, from the look-up that made the
handle.

**Fix.** A replicated table keeps the names at which the latest 16,384 to 32,768 handles were made. It follows renames and removals, and is read only
while something is watched.

**Test.** `Watches.ADirectoryHearsOfAFileThatIsOpenedByItsHandle` in `tests/syscalls/watch_test.cc`.

**Cost.** One insertion for each `name_to_handle_at`, and up to about 1 MiB in a checkpoint of an NFS server.
