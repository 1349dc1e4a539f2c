# How is a folder of millions of files limited without a pause?

**Problem.** One user could fill a share for everyone. A limit needs a count, and a share that already has its files cannot stop to be counted.

## Where the counts are

| Option | Verdict |
|---|---|
| Each directory holds the sum of all below it, as in CephFS | Not built. Every write would dirty each folder above it, with or without a quota, and a file does not know its directory |
| Two counts: owners by a pass over the inodes, and folders by a walk | Not built. It is two background jobs, and the first would count scratch files too |
| **Each inode names the nearest folder with a quota, as XFS's projects do** | Chosen |

The first quota makes each `data` folder such a folder, with no limit. An inode that names none is not counted at all, so one walk counts
users and folders together, and a group without quotas stores and does nothing for them. Every count follows from the difference between an inode's
old and new record, in the one function that saves it.

## Moves

XFS refuses to rename a directory across a project, and leaves the client to copy it. Here the directory goes on the list of those to be counted, which the first walk needs anyway.
The price is that its size is not known when it is admitted.

While such a count is under way, folders can seem to hold each other. I guarded against a circle of two or more. The property test then hung on a circle of one:
a folder that was moved into a directory that had just left it.

## The command

New messages for setting and listing would have needed their own handling of failovers, and of answers that may not leave yet. `exec` has both. So the runtime
carries the command out as a job with no process. `quotactl` would have let `setquota` work, but that wants a block device and a file system that it knows; it was not built.

## What a tester found

An independent model tester counted 100,000 cold files under renames, mappings and 18 faults, and the counts were exact. Two rules were too strict, and are mended. A hard link was refused
between any two counted folders, even with no limit on them. And a full folder refused a smaller file that was renamed over a larger one.

## What NFS clients see

The aim was that each sees its own limit as the free space. That is missed. A trace of Ganesha 4.3 shows one `statfs` for each such request, with no change of user, and
of the same path whichever export or folder the client named. So the runtime cannot know who asks, or about what. With limits of 10 MiB on the first export, 5 on a folder in it, 20 on a second
export and 1 on the user, all three places showed 10.

Ganesha takes all `data` folders for one file system. A device number for each gives each its own answer, though not a user's or an inner folder's, but [it lost data](bugs/nfs-clients-see-one-quota.md).
