# Showing a running group's files

**Problem.** After `init`, the host's `data` folder was a stale copy that looked alive: backup jobs
saved it every night, and `smbpasswd -d bob` edited it while bob still logged in. The only way to the
real files was `export`, which copied the whole volume first: 310 MiB written for a file of 3 bytes.

## Where the file system runs

| Option | Why not |
|---|---|
| Export every minute, and show the tree | A second copy of terabytes on each host, and work while nobody looks |
| The view opens the local replica's volume | Only on replicas' hosts, and the primary's host would make the primary cut |
| A replica answers lookups and reads | Its caches and threads would serve every reader, and no other replica could take over an open file |
| Fetch blocks by address, as a transfer does | Addresses differ between replicas, so a crash loses the reader's place |
| **Fetch blocks by place and hash** | |

Only the last was built. The volume's own `FileSystem` runs in the reader, over a tree whose blocks
come from the network, so `export` and `mount` share it. Any replica can give a block that has not
changed, from whatever checkpoint it has, and none can give a wrong one. So a replica must keep a
checkpoint only for what is overwritten while it is read. It kept one, for a peer's transfer. A view
needs the present one and those of its open files, and a group has three views, so it now keeps up to
eight more, without their memory images. The reclaimer used to stop while one was kept. With a view
that might be for ever, so it now works around them.

## The kernel's caches

The usual way is to tell the kernel when a file has changed. But an inode has one page cache and one
size, so a reader of the old version and one of the new would share them. `direct_io` avoids that and
loses shared mappings on Linux 6.1. Instead a changed file is a new node with the old `st_ino`, and
nothing is ever invalidated. Its identity is a hash of its inode and its trees' roots, so the same
size and time do not fool it.

Folders must keep their nodes, or a backup's working directory would go stale every 30 s. That left a
leak on paper: a folder's cached mode from one version could admit a lookup in the next. So all
timeouts end at one instant, and the version changes only then.

## When to cut

The log's index moves with every timer and read, so "nothing changed" has to come from the runtime.
The first design believed the backup's word for it. A backup that has diverged and does not know it
yet could then vouch for files that lack an acknowledged write. Now the primary names the last entry
that changed a file, and any confirmed checkpoint from there on will do.

A commit that began before a reader's hold does not keep that reader's checkpoint, and its blocks are
reused at once. So the reader asks again after taking hold.

## When a replica loses the checkpoint

A view went on showing a young checkpoint after its replica had restarted and forgotten it. Lookups
came from the cache, so nothing noticed until a `read`, and a failed read did not drop the version:
after a rolling restart and an overwrite, `md5sum` got EIO three times in a row.

| Option | Why not enough |
|---|---|
| Drop the version when any call misses a block | That call has failed, and so has the backup |
| Move an unread file to the new version | Its size and times have been given out, and `tar` has written its header |
| Read a file's first block when it is opened | The server may have overwritten only the middle |
| **Ask, before each lease of 0.5 s, whether the hold is unbroken** | |

A hold ends with its link, so the question is one round trip on that link, and a replica whose
runtime ends hangs up on its readers. If no new version is to be had, the old one serves while it is
young. A miss also drops the version, and moves an open file that has not changed, or a listing that
has not begun. That is all there is for a hold given up for lack of room: hanging up then could
have a full disk's views ask for one checkpoint after another.

## What hides the stale folder

A view's process ends, and a mount cannot be replaced in one step before Linux 6.5. So something must
lie under it.

| Under the view | Why not |
|---|---|
| Nothing | The stale files show during each restart |
| An empty read-only tmpfs | Root lists it without error, and `rsync --delete` empties the backup |
| A dead FUSE mount | `stat` fails too, and [systemd then starts no service](https://github.com/systemd/systemd/issues/9872) that protects the folder. With `/home` in `data`, that is the replica |
| **A dead FUSE mount that has answered one `stat`, valid for ever** | |

For the same reason a live view answers `stat` on its top while the group is down.

Mounts propagate into the replica's namespace, and it has no privilege to remove them. Uncovering
only what the server has would not do either: the server's start inspects each `data` folder, and a
folder taken out of `data` is read before the cover can know. So the original is bound elsewhere, and
the replica's walk turns there by name without touching the cover. The bind must be private before
it is attached, or the guard propagates onto it.

That walk first turned to the original of any covered folder, so one group's server silently read
another's stale files. Now it does so only along its own `data`. Reading the other's view instead
would hold up all of a server's host files for another group's checkpoint or outage, so it gets an
error. A folder that has just left `data` would then fail the server's first start, so the walk waits
for the replica's own cover to go. The background recheck of host files takes what is covered as
gone. It used to `lstat` into views, and a stopped view ended all rechecks.

Two groups with one path on one host get the guard alone. Showing either would let a backup succeed
without the other.

## Speed

On tmpfs, tar reads a view at 430 MB/s and 2,700 small files a second, and `export` writes 330 MB/s and
8,000 ([the table](../docs/views.md#figures)). In a profile of rsync over small files, 45% of the view's
samples were in switching threads: each file is several calls from the kernel. One thread serves them,
which keeps a snapshot free of locks. More threads and `readdirplus` were not tried.

Two faults showed only with delay on the link. Both are on a busy 32-core machine, once each.

| | Before | After |
|---|---|---|
| rsync of 2,000 small files, 2 ms round trip. Now the fourth opening among 64 neighbouring inodes fetches the start of all | 18.1 s | 2.7 s |
| The test of an export whose source crashes, 50 ms round trip. What had been in flight was fetched again one block at a time | about 80 s | 25 s |
