# Host files are fetched whole, through the log

**Problem.** The server reads programs, libraries and configuration from the host, and every replica
must read the same bytes. The hosts may differ, a package upgrade may change a file at any moment,
and the primary may die half way through one. Each question to the host costs a commit.

## Whole files, at open

Fetching pieces as they are read would move less, but was rejected on paper. After a failover the
rest of an open file would come from another host, where it may be another version, and by then the
server has used the first half: there is no right answer left to give. Every `read`, `sendfile` and
`mmap` would also have to be able to wait.

So `open` waits until the file is complete. Each piece carries a hash of the file's device, inode,
size and change time. If that differs from the first piece's, the fetch starts again, and the server
has seen nothing. A test freezes the primary in the middle of 48 MiB, rewrites the file, and expects
only the new bytes. The price is a limit of 1 GiB on a host file, and a slow first open of a big one.

The bytes go into unnamed files of the volume rather than the runtime's heap, which is serialised at
every checkpoint. That created a trap: a server that had filled its volume could not load a library.
The cache's blocks are therefore added to the limit. At first the same allowance covered the access
lists that new files inherit, which the server later frees itself, so the limit would have crept up
for ever. Reading the code found that; no test did.

## One question for a whole path

The runtime must walk a path itself, for mounts and permissions. But with a miss it sends the rest of
the path too, and the primary answers with every step, links included, and the first 256 KiB.
Counted under `understudy check`, with a temporary patch that asked for one name at a time and for
content separately:

| Entries that carried answers | One name at a time | Whole path |
|---|---|---|
| Redis, starting | 85 | 54 |
| `smbd`, starting | 498 | 334 |
| Python importing asyncio, ssl and json | 430 | 288 |

I expected far more than a third. But a server uses few directories, so after the first lookups
nearly all the saving is the content that rides along. What remains is about one commit for each
file, in the order that the loader asks. Misses are only 52 of `smbd`'s 344 questions, so listing
library folders in advance was not worth building. Timing restarts in the lab with 10 ms round trips
was tried first, and said nothing: on the busy machine the slower variant won one of the two cases.

Scratch folders are listed, because there each temporary name would cost a commit and a cache entry.

At first every answer woke every waiting thread. With 64 threads looking up 25,000 names the test took
16.6 s; waking only those who wait for that path, 7.3 s (one run each).

## Hiding the key

Comparing paths would miss hard links and bind mounts, and checking a path and then opening it is a
race. The primary opens one name at a time with `O_PATH | O_NOFOLLOW`, compares each device and inode
with the key's and the state folder's, and reads through the descriptor that it checked. It refuses
any procfs, wherever mounted, since that would show the replica's own memory.

That left two ways in, both on machines that run several groups: another replica's state folder, and
a copy of the key. Each state folder now holds a marker file, and a host file that spells out a key
is refused as it is read. A marker in a sticky folder counts only if the folder's owner made it, or
any user could take `/tmp` from the server.

A later reading found three more. `init` compared only the key file's path with the `data` folders, so
a copy or a hard link was imported. A host file was searched piece by piece, so a key across a
boundary passed, as did its raw bytes. And `check` hid no key at all. The import now shows each piece
to the same search before storing it, which avoids both a second pass and a race with one, and pieces
overlap by a key's length.

## Scratch folders over the host

An empty `/tmp` and `/run` would be simplest, but people keep configuration, and tests keep whole
servers, in `/tmp`, and Debian's servers expect their folder in `/run`. In a general overlay every
directory has two halves. Here a host directory is copied, empty, when it is looked up, so the rest
of the code sees only directories of the volume, and renaming one needs no special case.

Linux judged the result: random calls by two users over a tree on the host, run under the runtime
and then on the tree itself. It found two faults that 48 written cases had missed, both in which
error `rename` gives when several apply. After those, 261,000 calls agreed.

## Changes on the host

Until 0.2.0 the server saw no change on the host before `understudy reload`. That was documented, and still
a wrong answer: a key removed from `authorized_keys` went on admitting its owner, and a renewed certificate
was not served.

| Option | Why not |
|---|---|
| Expire entries, and ask again on use, as NFS does | A single-threaded server would wait one commit for each file that it uses, every few seconds, for ever |
| inotify on the primary | A new primary does not know what is remembered, misses what changed meanwhile, and needs a watch for each folder |
| **The runtime asks, in the background, which remembered names have changed** | Chosen. Questions are not logged, and the answer is a dozen bytes when nothing has |

The hard part is the failover. Identities differ between hosts, so the new primary would call everything
changed, and a configuration file that only the first primary had would vanish in the middle of a failover.
Comparing sizes and times has the same fault. So each name remembers who last looked at it. Another host
calls it changed only if its own file, or the folder that lacks it, has a change time later than that look.
Otherwise it adopts the name, and compares its own identities from then on.

The first version dated each look by the server's clock. An audit set two machines' clocks an hour ahead and back,
which leaves the server's ahead, and an edit just before a failover was then never seen. A look is now dated twice,
by the looking host's clock and by its age in the server's monotonic time, and the earlier counts. The first is
wrong if that clock is ahead, and the second if the group was down meanwhile.

That rule missed a rolling update. It now applies only to names that the new host lacks: see
[the bug](bugs/old-primarys-host-files-outlived-a-failover.md).
