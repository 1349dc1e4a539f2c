# Backups that come back whole

**Problem.** The export stopped at the first call that its target refused, and then removed all that
it had written. So one client's 8 KiB attribute, or a truncate to 17 TiB, left every later backup on
ext4 empty. The tree took on the target's default access list, and after a restore `nobody` read a
0640 file of root's. The import used whole paths, and refused a tree 4,400 bytes deep that the export
had written. And the packaged replica could not see `trusted.*` attributes, so it dropped them. Each
was shown with diod or `check`.

Looking for relatives found more. A hard link was made by its first name's path, which could be too
long, or lead through a folder already closed to a user who is not root. Each level of depth took a
descriptor and a stack frame. ext4 clamped times and reported success. A file whose group or access
list could not be set kept its group bits, which then meant other people. `--path` inside a 0700
folder made that folder 0755. More than 64 KiB of attribute names can be set on tmpfs, but never
listed, which stops the import.

## A tree loses only single items

Each refusal is now named, and the walk goes on. Owners, modes and times are read back, because a
file system may accept what it does not store. The rule for modes is that nobody gains access: the
test checks it for six kinds of user on every item of twelve seeded trees, and checks that an item is
named exactly when it differs after a restore.

| Question | Chosen | Instead of |
|---|---|---|
| Depth | One descriptor, going up by `..` and checking the inode | One for each level, which ends at the limit of open files |
| Hard links | A spare link to each such file in a flat folder. At the target's limit it is renamed into the last place | Walking to the first name, which costs its depth for each link, and fails in closed folders |
| A file that meets a full disk | Removed | Kept in part, where it would take the room of all that follow |
| A file beyond the largest size | Kept as far as it fits | Left out: it is usually a few blocks and a hole |

## An image for the rest

No target holds everything, so naming losses does not make a backup whole. ext4 refused the attribute
and the size, and clamps times to 1901-2446. Three forms were weighed, and only the last was built.

**A pax archive**, by libarchive. Any `tar` can read it, which is a real gain. But tar has no type for
a socket, and each member carries its whole path, so a deep tree costs the square of its depth. It
would need a second importer, and we would still have to find out by trial what else it drops.

**A file beside the tree** with what the target refused, which `init` applies. The default export
would then be whole. But the two can drift apart: an operator who tightens a mode before a restore, or
copies a newer tree over an older one, would silently get the old owner or access list back. And a
client could store a file of that name, to be obeyed at the next `init`.

**A volume of its own**, holding only the exported folders. It holds whatever a volume holds by
construction, has a checksum on every block, and needs no privilege to write. One 100-line copy serves
both `export --image` and `init --image`. Only Understudy can read it, so the tree stays the default,
and a tree that loses something names the option. Keeping the fetched checkpoint as it is would have
been less code, but it holds the scratch folders and every host file that the server has read.

## Trusted attributes

Without `CAP_SYS_ADMIN`, Linux leaves them out of the list and answers ENODATA for each, so a process
cannot learn that it is missing any. It can learn that it is blind, because removing one gives EPERM.

| Option | Verdict |
|---|---|
| Give the replica the capability | No: it runs the server |
| A privileged step in the unit, before each start | It would walk the stale folders at every rebuild, on all three hosts, and be out of date by `init` |
| A privileged service that the replica asks | Works from any host, but is a new root service that listens to the server's user |
| `init` reads them and sends them | Chosen. It walks the folders once more, and only if the replica is blind |

`init` is often run from another host. Refusing every such run would stop users who have no such
attributes, which is nearly all. Only a root server can see them, so `init` refuses for a root server
with files, and warns otherwise.

## The import from tmpfs

It asked for the next hole before each MiB, and tmpfs answers by walking every page up to it. It now
asks once for each run of data.

## Figures

One run each, on tmpfs, with nothing else running. The import is timed within
`understudy check --until-exit --data DIR -- /bin/true`, and the export is
`understudy export OUT --state STATE --checkpoint-only --path DIR`.

| | 0.2.0 | Now |
|---|---|---|
| Import of one file of 1 GiB | 14.4 s | 2.7 s |
| Import of 50,000 small files | 2.7 s | 2.4 s |
| Export of those as a tree | 1.4 s | 1.9 s |
| The same as an image | | 2.1 s |

The tree costs 10 µs more for each file. It now makes three calls to read attributes back, but that
was not profiled.
