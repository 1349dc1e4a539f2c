# A pinned runtime, and its way out

**State.** The switch is modelled and not built. Links agree on a version, and notes may grow.

**Problem.** Every release so far has had users stop all nodes together, which ends the connections
that Understudy exists to keep. Agreeing on a version for each link is the easy part. Two runtimes that
answer one system call differently [cannot share a log](versions.md), and a checkpoint is one runtime's memory.

## Pinning against levels

With **levels**, each runtime can imitate earlier ones, and the log says which. With **pinning**, a
server keeps the very program that it started under. That program is part of the group's state, named
by its hash, until the operator's next `restart`.

Neither was built. An earlier trial read the 100 commits to `src/` that followed 0.3.0, and asked what
each way would have cost them. "About" marks its estimates.

| | Pinning | Levels |
|---|---|---|
| To build | About 2,100 lines | About 900 |
| Extra work in those commits | 5 changes to the channel | About 23 branches of behaviour, and at least 8 conversions of state |
| Those that reach a running server | 63 | Nearly all |
| A forgotten case | Fails the test of layouts | Diverges, perhaps only at a user's |

Pinning is chosen for the last row. Its price is the third: two of the 37 fixes that would have waited
for a restart were for checkpoints that killed servers. A release must also run every earlier runtime
from the first pinned one. Running only the last would force a restart at every second release.

## The switch

1. `restart` stops the server. The primary waits until its whole log is run, committed and confirmed.
2. It logs `Switch`, with the new program's hash and the digest of the entry before.
3. A replica stores that program before it stores or acknowledges the entry.
4. The old program gets the entry only once it is committed. It pauses there, and cuts a checkpoint of the files,
   whose base is the `Switch` and whose note names the new program.
5. If its digest matches, the replica commits that checkpoint with one rename, and launches what the note names.
   Otherwise it replays, or copies a peer's checkpoint, program first.
6. A primary logs nothing but empty entries behind the `Switch` until it has switched itself. Then it logs `Start`.

The first pinned runtime must contain step 4 and can never be patched, so it was modelled first.

## The model

`models/switch.pml` stands beside `digests.pml`, whose larger bounds already take 54 million states for
two entries. A switch with an election needs four or more, so the new model takes the other's result as given.
Elections, restarts, a loss of all power, and an empty or old disk may come between any two steps. Every run ends,
and must end with all three serving under the new program, so a group that is stuck fails too.

| Restarts of any kind | Elections with a live primary | Divergences | States, all sound |
|--:|--:|--:|--:|
| 1 | 0 | 1 | 0.56 million |
| 1 | 1 | 1 | 5.2 million |
| 2 | 0 | 1 | 5.9 million |

| Broken variant | What spin finds |
|---|---|
| `BEFORE_COMMIT` | An election takes the entry from under a committed checkpoint, with every disk sound |
| `BASE_BEFORE` | A new era loses the `Switch` but not the checkpoint, and the new program runs an entry of the old |
| `NO_DIGEST_CHECK` | Clients see the files of a copy that diverged |
| `NO_PAUSE` | The old program runs an entry of the new |
| `WRITE_PAST_SWITCH` | The new program runs an entry of the old |
| `NO_EMPTY_ENTRY` | The group is stuck |
| `STORED_BY_COMMAND`, `PROGRAM_AFTER_COPY`, `PRUNE_BY_NOTE` | Two replicas elect a primary, and neither has a program that it needs |

### What it changed

These came up while writing the model. Spin then confirmed that each first version fails.

- **The program travels with the entry (step 3).** At first `restart` had two replicas store it beforehand.
  One of them may lose its disk and catch up on a log whose program only the other has. When that one is away, two
  sound replicas cannot serve. It fails with no fault of a disk too: a replica keeps only the programs
  that its checkpoint or log names, and so may delete this one before the entry arrives. With neither pruning nor such
  disks the first version holds (0.93 million states). Sending it ahead still shortens the pause, but nothing rests on that.
- **"The primary logs nothing more" was too strong (step 6).** One that inherits an uncommitted `Switch` can
  commit it only with an entry of its own epoch. So the empty entry must mean the same in every format, and the new program
  may meet some before its `Start`.
- **It was also too weak.** It must bind each later primary, until its own rename, and all that propose, the coroner
  included. A `Kill` behind the `Switch` has the wrong format, and would reach back into a checkpoint that is already committed.

### What it leaves open

- **A `Switch` that nobody can reach.** In the model a replay can always arrive at the confirmed digest. If all
  copies die before a rename, and every replay then differs or crashes, step 6 forbids the `Kill` that would get out.
  Committing an ordinary checkpoint on two replicas before step 2 would leave nothing to replay. That is not modelled.
- A package too old for the new program, a damaged program, a second switch, and what the checkpoint carries of TCP.

## Versions on links

The dialer's `Hello` has always had its version. The listener now takes the lower of that and its own, and
adds it to its verdict only if it is lower than the dialer's. So the bytes between equals are unchanged, no
flight is added, and a command of 0.4.0, which refuses a longer verdict, never gets one.

A new member is a `Since<N, T>`, which takes no bytes below version N. Tagged members would let either end skip what
it does not know, but would cost every message bytes, and hide from the sender that its peer ignores one.
The test of layouts lists today's messages as they are spoken at each released version from 5 on, and
compares them with that release's listing.

Notes pass through logs and checkpoints as bytes, with no link to give them a version. They grow at the
end, and a reader skips what it does not know. The messages of a transfer are still encoded without their link's
version, so the test of layouts refuses any change to them.
