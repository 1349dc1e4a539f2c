# NFS clients all see one folder's quota as their free space

Status: open

**Found by** a trace of Ganesha.

**How it showed.** With limits on a user, an inner folder and a second export, `df` showed that of the first export's `data` folder everywhere. The limits themselves hold.

**Cause.** For every such request, Ganesha 4.3 makes the same `statfs`, as root and of one path. The runtime cannot give different answers to calls that are the same, so no fix exists for users or inner folders.

**Wrong guesses and failed tries.** A device number for each `data` folder might give each its own answer. It was not built: Ganesha puts the file system's id in its handles, so those that clients hold would go stale. [The trace](../quotas.md#what-nfs-clients-see).

**Test.** `test_an_nfs_client_sees_an_inner_folders_limit` in `tests/cluster/test_quotas.py`, which is expected to fail.
