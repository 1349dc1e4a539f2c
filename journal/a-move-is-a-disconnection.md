# A folder's move is a disconnection

## The problem

[The first design](namespace.md#closing-the-folder) took a folder for its files. It closed the folder between any two calls, made the last pass, and then killed Samba's sessions.
Model testers showed what else a folder is: deletions that Samba makes at the last close, a request that has made a directory and not yet its access list, saves in other folders,
NFS locks, the rights of the folders around it, the meaning of its numbers, and the quotas that it comes under. Each was lost without a word.

The rule is now that the server lets go first, and that whatever cannot be carried is refused while the folder is still open.

## Ending Samba's sessions

Samba already knows how to leave its files in order, since clients disconnect all day. SIGTERM takes that path, between two requests. The difficulty is that clients come straight back.

| Option | Against it |
|---|---|
| Read the pending deletions from `locking.tdb`, and make them in the copy | It cures one symptom, and depends on Samba's private format. Half-done requests remain |
| End the sessions, then close, and start again if one has entered | On a busy folder one always has. It is what a runtime of 0.7.0 gets, for up to eight rounds, after which the move is refused |
| Stop smbd's first process meanwhile | Sessions that exist can still enter, and an agent that dies leaves the server stopped |
| Let through any process that has a descriptor in the folder | The folder itself must stay open to look at, or it would vanish from its parent's listing. So every newcomer gets such a descriptor. Leaving that one out would stop a `mkdir` at the folder's top halfway |
| **The runtime notes who is inside at the closing, and a *draining* folder lets only those through** | Chosen. It is one more state, which an older command never asks for |

Only the chosen one and its form for older runtimes were built. The agent closes first and drains second. So a folder that nobody uses costs one search, and an older runtime still rescues the saves in the folder while their files are open.

A session that enters the closed folder is amid a request, and cannot take a signal. It used to be killed, which lost its pending deletions in other folders, and took Samba's notifier too.
Now its connection is shut down and its call fails. The client hears nothing of the error, and smbd ends as it would have if the client had gone.

## NFS locks

Ganesha can hand locks to another server only through a grace period, which would stop all of the target's clients, and a client reclaims only from the server that it had. So a lock is a reason to refuse.
The agent could have found locks on any runtime, by opening each of Ganesha's descriptors. But it cannot tell which of them lie in the folder, and the answer would be old before the closing. In the runtime, the check and the closing are one call.

## Refusing, or making the groups alike

| What differs | Why it is not carried |
|---|---|
| The rights of the share's top, and the share's permissions | They also guard the target's other folders |
| Numbers from `idmap_tdb` | Samba's stored list has a hash of the POSIX list, whose entries are ordered by number. A translation could void it |
| Symbolic links | A link from another folder has no right text, since Samba follows none into another group |

Rules for passwords are carried, since the manual already gives the accounts one home.

## Counting

Closing goes by the quotas' counts, which can be too high as well as too low. Counting a file back when it loses a name would need its other names, which no inode records.
A search of the whole table of inodes would grow with the volume. So each pass compares two numbers that it has anyway, and has the group count anew if they differ.
