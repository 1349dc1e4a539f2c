# Which of the operator's tools is furthest from a plain folder?

**Problem.** All speed work had gone to requests. Backups, restores and repairs go through `export`, views and `exec`, which had been timed only on files of one size, if at all.

**Method.** `bench/tools` runs each job beside the same job on a plain folder. It has one large file, and a tree of small ones whose sizes and folders are uneven.
This first run had 256 MiB and 10,000 files in memory, on a machine with a load of 120, so only the order of the gaps counts.

| Job | The large file, times the plain folder's time | The small files |
|---|--:|--:|
| `export` | 7.6 | 3.1 |
| `export --image` | 2.3 | 4.8 |
| `find` in a view | | 14 |
| `tar` from a view | 3.1 | 19 |
| `rsync` from a view | 3.2 | 13 |
| The same with nothing to copy | | 20 |
| `find` under `exec` | | 4.0 |
| `tar` out through `exec` | 9.4 | **27** |
| `tar` in through `exec` | 9.8 | 2.6 |
| `rm -r` under `exec` | 1.0 | 1.4 |

`exec true` and `snapshot take` took 20 to 40 ms. Starting the lab with its `init` took 2.5 s, where a copy took 0.4.

## Reading a folder of cold files

The worst gap was not `exec`'s own. [A cold read parks](parked-reads.md) until the primary has logged its load, so each small file cost one trip through the log. A client that copies a folder pays that too.

| Option | Verdict |
|---|---|
| Load a listing's files, as its inodes are | Not built. Most listings are followed by no reads |
| Load a folder's files once a few of them are warm | Not built. It needs no state, but the busy files of any share would set it off |
| Follow the folder's names | Not built. `tar` goes by the listing's order and `rsync` by the alphabet, and a large folder's names may be cold themselves |
| **Load 64 neighbouring inodes, once one process has waited for three near ones in a row** | Chosen. Files that are made or imported together have such numbers, their records are already at hand, and views do the like |

The streaks decide what counts as warm, so they are in each checkpoint. Two runs of each in turns, on that busy machine, read the small files in 11.4 and 10.9 s before, and in 1.7 and 2.0 s after.
A wrong guess reads at most 4 MiB. The threads of one process share a streak, so a busy diod or Ganesha seldom has one, while each of Samba's sessions has its own.

## What is left

**A view's small files.** For 7,400 files, a traced `rsync -aHAX` made 32,000 look-ups, 25,000 calls for attributes and 15,000 for extended ones, and each is a trip through FUSE to one thread.
The last are two for each file, and cannot be avoided. Most of the others come because the kernel may remember nothing for half a second after a new program begins, which keeps an incremental backup from missing a write.
Over a third of the view's processor time goes to asking `/proc` which program is calling, for the same reason. Attributes in listings would save one trip of three for each file, and were not built.

**`exec`'s streams** have a window of 1 MiB, which takes two commits to turn over.
