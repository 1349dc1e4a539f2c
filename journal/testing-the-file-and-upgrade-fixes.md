# Testing 0.5.0's fixes to files and upgrades

An independent model tester read each fix for ways to lose or hide stored data, to answer wrongly, or to refuse what 0.4.0 allowed,
and tried the likeliest on the real programs. No trial lost an acknowledged byte. Each ran once, unless a number is given.

## Found

| Fault | State |
|---|---|
| [A folder was served another's files, if that had once had its name](bugs/folder-got-the-files-of-its-namesake.md) | Fixed |
| [A folder below `/tmp` started empty after it was renamed and linked](bugs/folder-that-became-a-link-in-scratch.md) | Fixed |
| [A second group imports stale files if the first is stopped and has no cover](bugs/second-group-imported-stale-files.md) | `init` now warns, but goes on |
| [Below a folder with a long access list, a view gives E2BIG for every extended attribute](bugs/view-refused-long-access-lists.md) | Open. `ls -l` and `tar` warn, and the content is right |
| [A crash at one step loses an immutable `data` folder's flag](bugs/some-stale-files-stayed-in-place.md) | Known before. It was 1 of 23 places to kill the service |

The second hid the first. The cluster tests keep their `data` folders below `/tmp`, where the server sees the host through a scratch folder, and real ones rarely
lie there. The case for the first fault passed in `/tmp` because nothing had moved at all. Try a change to `data` in both places.

## Held

| Area | Trial |
|---|---|
| Upgrade from 0.4.0 | PostgreSQL under four writers, each with over 1,500 commits, after a power loss and after a clean stop; and one that 0.4.0 had upgraded from 0.3.0. Every acknowledged row and an unlogged table were there, also after a further power loss |
| | Redis under 100 connections, with an append-only file and with snapshots, after both endings. It had a linked folder, 0.4.0's cover and files in three scratch folders. The new cover took over, and the folder was then respelled, with the link and without |
| | A volume that was full, with stores through a mapping, a folder that had left `data`, and one added during the upgrade |
| | A folder respelled during the upgrade. A stale copy that 0.4.0 had left under a link's name never came back |
| Respelling | 16 random chains of 24 changes among 7 nested folders and links to each, with up to three in `data` at once, checked against a model after each start. Half began on 0.4.0, and half lay outside `/tmp` |
| Images | One of 0.4.0, exported and restored. The manual's way to sort `lost+found` back, for 1,000 files. Damage in a folder that the restore leaves out |
| Room at `init` | An image of a volume that was filled until every write failed came back under the same limit. Under half the limit it was refused, and after a crash of all three `--accept-full-volume` restored it whole |
| A second group | A store through a mapping counts as a change, and hard links do not. Forming one group again, from the host and from an image, works under a running cover with immutable files |
| Long access lists | 24 users at once, with up to 900 groups each, on 16 random lists of 804 entries. In 15 passes, `access` and `open` always answered as tmpfs did |
| Scratch descriptors | Changes through `/proc/self/fd` after the server or the host had removed, replaced, renamed or changed the file, or renamed its folder; and a takeover afterwards |
| `getdents` | Names of 1 to 255 bytes through a buffer of 300, in host, scratch, data and made-up folders |

## Not tried

Samba through an upgrade. A view that is read through NFS, overlayfs or io_uring: there `/proc` does not show the groups or the call of whoever asks,
on which the answer for a long access list depends.
