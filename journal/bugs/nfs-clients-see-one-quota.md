# NFS clients all see one folder's quota as their free space

Status: open

**Found by** a trace of Ganesha.

**How it showed.** With limits on a user, an inner folder and a second export, `df` showed that of the first export's `data` folder everywhere. The limits themselves hold.

**Cause.** For every such request, Ganesha 4.3 makes the same `statfs`, as root and of one path. The runtime cannot give different answers to calls that are the same, so no fix exists for users or inner folders.

**Wrong guesses and failed tries.** f3d19af2 gave each `data` folder a device number of its own. Two exports then showed their own limits, of 1 and 2 MiB.
But the manual lets files be renamed and linked between `data` folders, and programs know a file by its device and inode. An open file changed its device as it was renamed.
A file with a name in each folder became two files to `cp`, which copied the one over the other, and so emptied it. Samba and SQLite find their locks by that same pair.

Refusing such renames and links with EXDEV would cure that, but not for the links that groups have stored already. Ganesha also puts the device in its handles, so those that clients hold would go stale.
That leaves a second kind of volume for new groups alone, in which a move between folders is a copy. A wrong figure in `df` does less harm, and the limits hold either way. [The trace](../quotas.md#what-nfs-clients-see).

**Tests.** `test_an_nfs_client_sees_an_inner_folders_limit` and `test_an_nfs_client_sees_a_second_data_folders_limit` in `tests/cluster/test_quotas.py`, which are expected to fail.
