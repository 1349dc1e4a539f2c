# What does a file handle hold?

## The problem

An NFS server gives its clients a handle for each file, and later gets nothing back but that handle.
NFS-Ganesha makes them with `name_to_handle_at` and opens them with `open_by_handle_at`. The runtime
refused both, so Ganesha started, exported nothing, and `status` said "protected". An earlier trial that
imitated the two calls found nothing else missing.

Clients keep a handle for as long as they like, and Ganesha uses its bytes as the key of its cache. So one
file must always have the same handle, of at most 48 bytes. It may go stale, but it must never open another file.

## What is in it

| Option | Why it lost |
|---|---|
| The path, or the folder and the name | It changes with a rename. Not built |
| An index into a table of the runtime's | The table grows with every file ever seen, and an upgrade keeps only the volume. Not built |
| The inode's number | One volume never reuses a number, but a group that is formed again does. Not built |
| The number and a generation in the inode, as on ext4 | It needs a new volume format, and stored files have none. Not built |
| The number and the time of birth | See below: it can open the wrong file |
| **The number, and SipHash of the number and the time of birth under a key of the volume's** | Chosen: 16 bytes, no new format, nothing stored for each file |

The time of birth looked like a free generation. But `init` gives every imported file the same one, and an image
kept the times while it numbered the files afresh. After `init --image`, the handle of one imported file would
have opened another, for writing too. Images that earlier releases made are still numbered like that.

Each part of the seal has its own job:

- **The time of birth** tells apart two files of one number. After a return to yesterday's image, new files take
  the numbers of those that were made and lost since.
- **A snapshot's time** [does that for two snapshots of one number](bugs/snapshots-handle-opened-another-after-a-restore.md).
- **The key** tells apart two numberings. It is an attribute of the volume's root, so upgrades keep it. Only a copy
  that keeps the numbers carries it, so an old image has none, and all handles go stale. It also keeps a client
  from guessing a handle. That matters more here than on Linux: all data and scratch folders are one file
  system, and it holds the runtime's nameless copies of host files too.

The key is drawn from the server's logged randomness when the first handle is asked for. Writing it at `init` would
have needed a second way for upgraded volumes. The price is that an image from before the first handle has no
key, and restoring it makes all handles stale.

## Images keep inode numbers

With the key alone, a restore would have been safe, but every client would have had to mount again. So a copy
now takes each inode's number, and goes on counting where the original stood. It fills the inode table out of
order, which I expected to cost much. For 400,000 files made at random in 4,000 folders, a quarter of them with
content, on tmpfs and four shared cores, alternately:

| | Seconds | Peak memory | Image |
|---|---|---|---|
| Numbered afresh | 4.86, 5.06, 4.72 | 281 MB | 463 MB |
| Numbers kept | 5.57, 5.72, 4.68 | 279 MB | 463 MB |

That is up to 15% more. Not measured: a slow disk, and tens of millions of files. An image of a
volume with many deleted files is also no longer packed, but its table is no larger than the original's.

## A file does not know its folder

Only directories record their parent. That gives `..` from a handle, and shows when a directory has left `data`.
For other files three things are missing, which the manual lists:

- `/proc/self/fd` shows `/`, as Linux does for a file that it has not reached by a name.
- The handle still opens after the file's folder has left `data`. On Linux too, a handle reaches the whole file system.
- The reserves of a full volume are kept by folder. Such a file is counted at the mount's descriptor, which for Ganesha
  is the top of the data folder. So NFS writes cannot take the room of scratch folders, but one top-level folder can take another's.

Putting the folder in the handle would cure these, and change the handle at a rename. Recording one parent in each inode
would cure them for files with one name; it is the next step if the third matters.

Logs folders get no handles, because whether a file is a log is known only from the way to it.

## What the comparison with Linux found

`tests/syscalls/handle_test.cc` has 16 cases, and the runtime was restored from 46 checkpoints during them. Nothing new is
saved: a file that is open by handle is an ordinary open file. The first version differed in one thing. For a symbolic link
without `O_PATH`, Linux says ELOOP before it looks at `O_DIRECTORY` or `O_EXCL`, unlike `open`.

Each call reads the key from the root's attributes. Two million calls, in nanoseconds each, three runs on a busy machine:

| | Bare, on ext4 | Under the runtime |
|---|---|---|
| `name_to_handle_at` of a descriptor | 610, 630, 630 | 640, 920, 710 |
| `open_by_handle_at` and `close` | 2,780, 2,410, 2,650 | 1,080, 940, 820 |
| `open` and `close`, for comparison | 1,850, 1,870, 1,830 | 320, 370, 370 |

A cached key would save part of that, and be one more thing to keep true. It waits for a profile of Ganesha under load.

## A test that proved nothing

The first cluster test had one rival that tried the lock over and over, and was always refused. It was also refused after
the holder had let go, and bare Ganesha did the same. Once refused, a libnfs 4.0 session stays refused, which fits a sequence
number that is not advanced and a reply from Ganesha's cache. So the loop would have passed with the lock lost. Each attempt
now comes from a new session, and the test ends by taking the freed lock.

## What the tests catch

| Removed | Fails |
|---|---|
| Keeping numbers in a copy | `Handles.OutlastAnImage`, and the image test in `test_file_handles.py` |
| The time of birth and the key's randomness, together | That image test, and the test of a group that imports the same files again |

The Ganesha test and those three passed 50 times in a row. That an upgrade keeps handles is shown only for the volume,
since no earlier release can make one.
