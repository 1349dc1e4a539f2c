# One namespace over many groups, and moving a folder

## The problem

An office of 3,000 needs about 30,000 requests a second, and one Samba group is sized for 4,000. An earlier trial ran smbd on four cores and gained 1.6 times.
Another showed that a DFS link and an NFS referral, each made by hand, outlive a crash. So the office must be divided among about twelve groups,
and an operator must be able to divide it anew when one folder turns out to be the busy one.

## Where a folder is

| Option | Why not |
|---|---|
| The description says, and `move` rewrites it | The operator's machine may die between the switch and the rewrite, and every copy of the file elsewhere is then wrong. Applying an old copy would send users to deleted files |
| The fleet's applied file says | A second commit beside the switch, which groups that list their replicas do not have |
| **The groups' own directories say** | Chosen. The switch and the record are then one `renameat2`, and no file can be out of date |

It follows that every group is a root: it has its own folders, and links to the rest. A root is a group with no folders, so roots needed no code.
A client with an old referral reaches the old group, and is sent on. The price is that the commands need every group to be up.

A share for each folder would have let `smbcontrol close-share` end one folder's use. But that, and each reload, is a message to every smbd, on one core, and Ganesha has nothing like it.

## The copy

| Option | Against it |
|---|---|
| rsync in both groups | It goes by size and date, and SMB clients set dates as they like. It reads and hashes on the core of the group that is too busy already |
| tar from a checkpoint | It cannot change part of a large file, only warns if an attribute fails, and leaves inherited access lists on files that had none |
| The volume's own transfer, as `prefill` uses | It copies a volume into an empty one. Here blocks and inode numbers would have to enter a live volume, through its log |
| **A reader of checkpoints, and a small agent under `exec`** | Chosen. None of the three was built |

The reader is the one that `export` uses, so the source's server does no work for the copy. The volume's hashes say exactly which inodes, and which mebibytes of a file, have changed.
The agent makes ordinary system calls, so quotas, snapshots and failovers need nothing new. It is a program of its own because a group fetches a program through its log, and `understudy` is far larger.

The list of what has been sent is in the command's memory. So a command that dies costs the whole copy again. Keeping that list in the target would mend this, and was left out as a second thing that could be wrong.

A random test with a twin folder found one fault: a hole at the end of a file was copied as a block of zeros, because punching up to the file's end frees no partial block. That failure's output did not show the difference, but a test made for this cause failed likewise, and 24 random moves were right after the fix.

## Closing the folder

Renaming the folder away, or taking its permissions, stops neither open descriptors nor NFS handles, so the runtime has to do it. A handle does not say where its file lies.
But quotas already record in each inode which folder it counts for. So a move gives the folder a quota with no limit, and closing bars what counts for it.
Those counts lag after a rename, and can stay wrong after a hard link. Rather than make them exact, the last pass checks each inode of the checkpoint, and opens the folder again if one was missed.

**A wrong guess: that an error is a safe answer.** At first every call in a closed folder gave EBUSY. Ganesha turns that into NFS4ERR_DELAY, and its clients just wait. A model tester then found, with Samba and no fault:

- A listing that met the closing ended early, with success: 908 files of 3,000. The closed folder itself was listed as empty. A tool that mirrors would delete its copies.
- A deletion was confirmed, since Samba deletes at the close and ignores the result. The file was back in the new group.
- A save that had emptied its file left a fragment, and the old version went with the source.

Now Samba's calls wait, and a process that uses the folder after the switch is killed, so it never sees an error. That also ends its leases, under which a client would have gone on reading its own cache.
Ganesha still gets errors, since its threads serve all folders. Closing waits up to 5 s for saves, and rescues the old version of any that it cuts.

Killing was a wrong guess too. [A move is now a disconnection](a-move-is-a-disconnection.md).

## Links that clients follow anew

**A wrong guess: that a new referral in the old one's place would do for NFS.** Linux 6.1 had mounted the folder's old place, and gave ESTALE there for the 60 s that the test waited.
A referral has no handle to compare, which seems to be why the client never sees it change. So each group now has one referral for each other group, which never changes, and a folder's link is a symbolic link through it.
The client sees those change as it does any file. The price is that `find` and `du` stop at such a link.

Linux 6.1's SMB client has the same habit, and Samba resolves symbolic links itself, so the same cure is not open. After a move an idle mount gave "Object is remote", and one whose session had been ended gave "No route to host",
as it tried the new share on the old connection. Both work after `umount` of that folder. smbclient follows at once. Windows was not tried.

## Accounts

Stored access lists name a user by the server's identity and a number within it. So all groups get the first one's identity, and its account records.
`pdbedit -e tdbsam:` followed by `-i` left the other groups without the user. A text file of passwords would number users anew, and so break a server that joins with its files.
The records are therefore compared and stored one by one, with `tdbtool`.

In a domain, `idmap_rid` gives the same numbers with nothing shared. Only `testparm` has checked those settings.

## Counting by folder

The counts are each replica's own, and pass through the shared vitals, so they are in no entry, digest or checkpoint. A built-in command would have been less code, but each `status` would then write to the log.
An opening climbs to its top folder once, and a table of 65,536 hints serves the reads that follow. Making a handle leaves a hint too, which is all that places an NFS client's file.

## Figures

`bench/table folder-move-memory`, with `--scale 0.25` for the smaller folder. Each lab had 16 cores of a shared virtual machine that was otherwise idle, and both ran at once. There is no older version to compare with.

| Files | Sessions elsewhere | First pass | Closed for | Their worst pause; before the move |
|--:|--:|---|--:|---|
| 5,000 | 150 | 191 MiB in 5.5 s, and again in 2.4 s | 0.13, 0.12 s | 11, 18 ms; 7, 5 |
| 20,000 | 600 | 763 MiB in 11.5 s | 0.38 s | 30 ms; 14 |
| 10,000, on four cores of a busy machine | 300 | 381 MiB in 29.6 s | 0.65 s | 495 ms; 21 |

Nobody wrote to the folder in those runs. Two things stand in the way of very large folders:

- The last pass looks at every inode, which these figures put at 17 µs each. So a million files would be closed for about 17 s. Comparing the two checkpoints' tables of inodes by their hashes would make it grow with the changes only.
- The copy ran at 36 to 83 MB/s, so a terabyte takes hours. It has not been profiled. All of it passes through one command's window of 1 MiB.

The office's row was only rehearsed, on four cores of a busy machine: `bench/fleet dry-run -- --server samba --groups 4 --users 90 --seconds 3 --settle 20 --fault-seconds 4`.
All 360 sessions and the 60 of the rush came through two crashes whole. The worst pause was 643 ms, while the hypervisor starved the machine, so that says nothing about the target of 300 ms.

Whether 14 groups meet it needs separate machines: 12,000 sessions of 1.3 MB, each on three replicas, take 47 GB, and 36 copies of Samba are busy at once. [That run came later](office-on-separate-machines.md).
