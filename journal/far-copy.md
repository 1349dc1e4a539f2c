# How does a group outlive the loss of its site?

**Problem.** Three replicas must be a few milliseconds apart. The only copy elsewhere was an export, which rewrites everything, takes hours for 2 TB, and has no snapshots.
An earlier trial found that a repeated `prefill` moves only what changed (8.8 MiB for a change of 8), but that one connection carried only 30 MB/s at 40 ms.

**Choice.** A mirror repeats the checkpoint transfer, without the server's memory, and keeps earlier rounds in the same store. Except where a figure is given, the options below were decided by reasoning.

## What is sent?

| Option | Verdict |
|---|---|
| The log, to a fourth replica that does not vote | It would keep connections' state, which is useless at another address. It needs the runtime, the host's files and a fourth processor, and a deletion arrives at once |
| Changed files, through a view | No snapshots or quotas, and a walk of 10 million files in each round |
| **Changed blocks of a checkpoint** | Chosen. The hash tree finds them in 13 round trips, and the transfer's own commit makes a round whole |

The source still writes a whole checkpoint for each round, memory included. A checkpoint of the files alone would be a second kind of cut, with its own rules for the log. The cut is a backup's, so clients do not wait for it.

## Where do earlier rounds live?

| Option | Verdict |
|---|---|
| As the group's own snapshots | Whoever takes over the first site can drop those, and the mirror would copy that |
| A snapshot of the far disk | It needs btrfs or ZFS, and a second tool to promote from |
| Snapshots that the mirror takes in its copy | The copy's tree would then differ from the source's, and no subtree could be skipped by its hash |
| **A manifest for each round, over one store** | Chosen. The store never overwrites a block that a checkpoint uses. So all that was needed was to tell its allocator of more checkpoints, in six lines |

We first meant to keep a list of rounds in one file. That file would have been a single point of loss, and a second thing to commit. So each round's time is in its own manifest, and the rounds are found by trying 256 names.

The schedule counts periods that have a round, and not ages. With ages, a mirror that had been off for a month, or whose clock leapt, would drop every earlier round at its next start.
A full disk drops nothing either, because ransomware that rewrites every file is just what fills it.

## Which key?

| Option | Verdict |
|---|---|
| A line in the cluster's key file, with a mark | A node of 0.6.0 would refuse the file, or without the mark give that key every right |
| A second file on every node | One more thing to spread, to rotate and to hide from the server |
| **A key that follows from the cluster's, by HMAC with the group's name** | Chosen. No node stores anything. The price is that one mirror cannot be shut out without rotating the cluster's key |

The source strips the memory from what it offers to such a caller, and refuses requests for it. The sink needed no change for that.

## How is a group formed from it?

`init` needs three running replicas and an import. `promote` instead writes what a founder has just after `init`: a first checkpoint under a new group id, and an empty log.
The [restart rule](restart-rule.md) already lets such a founder go on with two empty peers, so no replica's code knows of promotions.

`upgrade` does the same in two commits. Here the second could have reused blocks that the first had freed, and that the chosen round still needed after a power loss. So it is one commit that leaves all rounds' blocks alone,
and the rounds are deleted only after the folder has stopped being a mirror's.

Going back needs no mechanism of its own. A promotion keeps the hashes' seed, so an old replica's folder is a good start for a mirror in the other direction.

## How is a long path filled?

The lab's path has 1 Gbit/s, a round trip of 80 ms, and a queue of 20 ms. Links use Reno. These are single runs on a busy machine, unless stated, and leave out the first 4 s, in which the mirror finds its source and walks down the tree.

| Design | MB/s, of 119 that the path can carry |
|---|---|
| 12 connections in turn, 24 MiB asked for | 33. On a quiet machine, 22 to 37 with the first 4 s. Without the limit on the path's rate it reached 290 |
| The window of a rejoin's copy, which grows while answers are at most 3 ms late | 35, with or without that limit. A connection that has idled starts slowly, which looks like a queue |
| 32 connections, each taking the next request when it has room | 72 |
| The same, with Linux spreading each window over the round trip | 80 |
| 8 connections, and only what the path has lately carried in a round trip, plus two requests | 119 for the first GiB, and 80 after it |
| The same, with the requests spaced | 119, and then 70 |
| **The same, starting from a small window again after each pause** | 117 throughout |

Our first guess was that more connections would hide Reno's slow recovery. They did not, because a full queue drops from all of them at once. So the mirror avoids the loss instead, much as BBR does, but at the receiver.
BBR itself is a module that Debian does not load. After each GiB the transfer pauses to save its place, and the queue then overflowed. We blamed the burst of requests, but spacing them changed nothing: idle connections start slowly again, and with a full window to send they overshoot.

The copy also carries the [old versions](old-versions.md) of emptied files, and fetches their blocks again, since those have moved in the tree. So a file that is saved over costs up to twice its size.

## At the mean load

`bench/table --no-bare --warm-up 2 --long-seconds 144 far-copy-load` ran three times on 32 quiet cores, at 9eef8b37. Each half lasts 72 s, so the mirror takes two rounds. The mirror shares the replicas' disk and cores.

| | Three runs | Target |
|---|---|---|
| The copy's greatest age | 65, 65, 65 s | 90 s |
| Clients' p99 without the mirror | 2.43, 2.53, 2.46 ms | |
| Beside it | 2.94, 2.43, 2.69 ms | |
| The rise | **21%**, −4%, 9% | 10% |

So the median run meets the target for the p99, and the worst does not. An earlier run of 40 s a half, with one round, had shown no rise. The cause of the 21% was not traced.

## What a model tester broke

| Find | Change |
|---|---|
| On a full disk `promote` failed, and keeping fewer rounds freed nothing for a manifest | The mirror keeps 64 MiB aside, and gives unused blocks back after a failure |
| `--adopt` deleted a replica's log before any replica had answered | It first needs a primary, of another group than the folder's |
| A round that was taken by hand dropped rounds by the default schedule | The folder remembers its schedule |

## Checks

`tests/volume/rounds_test.cc` loses power at each step of a round and of a promotion, and compares every kept round with a model. `tests/cluster/test_far_copy.py` destroys a site under an SMB client's saves, kills `promote` at each `fsync`, and follows the drill and the way back.

A model tester added `test_far_copy_disasters.py`. It cuts the power of a real ext4 before each sync of `mirror` and of `promote`, and compares an export of every kept round with what was written.
It also follows the manual with Samba and mirrors' keys: a drill, a disaster, all six steps of the way back, and a mirror to the far site again. These found no fault.
