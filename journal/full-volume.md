# A full share leaves the server room to work

**Problem.** Users' files, `/run` and Samba's databases lie in one volume with one limit. When a user
filled an 80 MiB share, every new SMB connection was reset (`PANIC: reinit_after_fork() failed`), so
nobody could log in to delete anything. A restart put smbd into a crash loop. `status` said
"protected", no metric had the volume's use, and a larger limit or disk counted only after a restart.
Bare, with the share on its own disk, logins and `rm` work.

## Whose files are the server's own?

The runtime cannot know, and may have no rule for a named server. None of these was built; each fails
on a server that we test.

| Option | Why not |
|---|---|
| A reserve for root, as in ext4 | `diod -U root` and `rsync` with `uid = root` store users' files as root, and would take it |
| A reserve for the scratch folders | Samba's password and share databases must be in `data` |
| A quota for each folder, as if each were a disk | Every inode needs its folder, so a 0.2.0 volume must be walked. Renames and hard links between folders, which work today, move whole trees between quotas. And the operator must say which folder is the large one |

**Chosen: count what is added once the volume is full, not what is stored.** An eighth of the limit,
at most 1 GiB, is held back. An account is a folder from the configuration and one bit: whether root owns
the file. Once the common part is gone, an account may draw a third of what the others have left. So
whoever fills the volume leaves two thirds of the rest, and no number of fillers leaves nothing. Nothing is
stored in inodes, and until the last eighth a write costs one comparison more.

The first version held back a sixteenth, in equal reserves for all sixteen accounts, most of which never
write. On a 64 MiB volume that was 256 KiB each. Forty logins in a row worked, and I took it for done. After
a restart they failed: smbd empties its databases and grows them again, 1.5 MiB in all, and each then wants
a quarter more at its first use. Thirds give `/run` 1.8 MiB there.

The bit is the file's owner, not the caller's user, because smbd grows root's `locking.tdb` while it
acts as the user. With it, a share and Samba's state may even lie in one `data` folder. What is left
unprotected is a server that keeps its own files in the same folder, under the same owner, as its users'.
A disk of its own would do the same.

## Who gets freed space?

Blocks do not know their account, and they are freed in many places: `unlink`, the last `close`, a
rename, `truncate`. Three rules were thought through with one story: a login makes 30 blocks of files and
removes them, a thousand times, while an upload retries in between.

| Freed space goes to | In that story |
|---|---|
| The common part | The upload takes the 30 blocks each time, and logins soon fail |
| Every account that has drawn, smallest first | Works. But with two full shares, a user deletes a file in one and the other gets the room |
| The same, leaving out accounts that have spent everything | Works; the full shares compete for the rest, as on any disk |

A fourth case turned up on paper. When the disks lower the limit below what is stored, nothing is ever
"free", so logins would again use the reserve up. Debts are therefore paid from any fall in the common
use, not only from a fall below the limit. `tests/runtime/reserves_test.cc` has all four.

## Growing

The primary logs three figures whenever one moves by a sixty-fourth: the configured limit, the room on
the smallest disk, and the room on two. The limit is the least of the first, the third, and the
*highest* that the second has been since the server started. Taking the second as it is would let one
disk that some other program fills give clients ENOSPC, where today it only takes out its replica.
