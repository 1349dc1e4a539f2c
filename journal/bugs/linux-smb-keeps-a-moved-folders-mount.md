# Linux's SMB client keeps the mount of a folder that has moved

Status: open

**Found by** the test of a move with Linux 6.1's own client.

**How it shows.** After `namespace move`, a client that had been in the folder gets "Object is remote" or "No route to host" there. Nothing is lost, and `umount` of that folder ends it.

**Cause.** The client follows a link by mounting its target. When that target becomes a link itself, the client does not follow it. If its session has ended, it reconnects to the old group, and gets no further.

**Why it is left.** The mount is the client's. [For NFS](../namespace.md#links-that-clients-follow-anew), a symbolic link in front of the mount cures it, but Samba resolves those itself.
Ending the client's connection a second time might make it dial the new group. One trial of that ran out of time and showed nothing. Later kernels were not tried.

**Test.** `test_linux_finds_a_moved_folder_by_itself` in `tests/cluster/test_namespace.py`, an expected failure.
