# Disk space: a limit that follows the disks, and holes for what is freed

**Problem.** The volume's limit was set once, at the server's start, as if the disk were the group's
own. Three groups on one disk were each promised two fifths of it, and each a 1 GiB log. And a block
file kept its largest size for ever.

## Who shares the disk

| Option | Why not, or why |
|---|---|
| Count the replicas with one address in the configuration | Wrong for a machine that gives each its own disk, and blind to other programs |
| Reserve with `fallocate` | Exact, but every replica, in every lab too, would take gigabytes that it may never use |
| Count the state folders beside this one, and measure again as free space moves | Built first. It finds the packaged layout, and stopped replicas. In any other layout each group counted on the whole of the free space |
| A list in `/run`, or abstract sockets | The first needs a folder that every replica may write. Neither crosses containers |
| Each replica locks a byte that names its file system, and counts such locks in `/proc/locks` | Built, beside the count of folders. It takes no privilege, and a lock ends with its process. The lab hides that file, so that labs side by side do not shrink each other's limits |

The limit must be the same on all three, so the primary logs it. At a start it is the smallest
disk's room. Later changes take the second smallest, because one disk that something else fills
must cost a replica, not give clients `ENOSPC`.

The first version shared only the room for files. With the default log, that left a small share with
the floor of 64 MiB for files while the logs could still fill the disk. The default log now takes at
most a quarter of the share.

## Room by need

With equal parts, one busy replica among 128 idle ones met `ENOSPC` with 66 GB free. Its share grew by what it wrote, but only
two fifths of a share is room for files, so the limit soon caught up with it.

| Option | Verdict |
|---|---|
| Everybody counts on all that the others do not need | Not built. Three empty groups would each be promised the whole disk again |
| Parts in proportion to what each has stored | Not built. On paper the limit outruns the files only while five sixths of the disk is free |
| A multiple of its own files, whatever the others hold | Not built. Many large replicas would all count on the same reserve for their checkpoints |
| **An equal part, or up to 31 times its files out of what the others do not need** | Chosen. In that case the busy one stores over 20 GiB, about what it would alone. Replicas that all grow end with equal parts, as before |

A replica tells the others the size of its files by the length of a second lock. The share is still measured twice a second, so a server that
fills a small first limit faster than that gets `ENOSPC` for a moment.

## Giving space back

Punching at each commit what the commit frees needs no lock, since those blocks cannot be allocated
until the commit is announced. But under steady overwriting it would return blocks that are wanted
again within a second, and it would miss files that were written and deleted between two cuts.

So the allocator starts from the beginning after each cut and commit, which lets the end of the file
fall out of use, and a background thread punches from the end down. The two agree through two atomic
words, and the allocator skips the one 4 MiB stretch that is being punched rather than wait.
Its first version did wait, by spinning, when that stretch held most of the free blocks. A test that
allocates from inside a punch never ended.

Starting from the beginning fills small holes sooner. After 60 s of `volume-bench hot --files 500`
an unaligned 64 KiB operation took 3.9 system calls, where [it had taken 3.7](volume.md).

Three replicas on one ext4 disk each returned about 1,900 MiB, while one client made a small write
after another. One run each, of 20 s from the checkpoints that freed the space:

| Punches of up to 4 MiB, each 100 ms | p99 before | p99 and worst meanwhile |
|---|---|---|
| 16 | 1.5 ms | 3.0 ms, 14 ms |
| 4, which we kept | 1.9 ms | 3.4 ms, 13 ms |

We lowered it after a shorter run with 16 had shown a p99 of 12 ms over 136 requests, and expected a
clear gain. These runs show none. Both builds kept 100 to 180 MiB for that client's writing.
