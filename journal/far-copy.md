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

## Checks

`tests/volume/rounds_test.cc` loses power at each step of a round and of a promotion, and compares every kept round with a model. `tests/cluster/test_far_copy.py` destroys a site under an SMB client's saves, kills `promote` at each `fsync`, and follows the drill and the way back.
