# A pinned runtime, and its way out

**State.** Built. [Rolling](rolling.md) has the command, the stand-in for the next release, and the pauses.

**Problem.** Every release so far has had users stop all nodes together, which ends the connections
that Understudy exists to keep. Agreeing on a version for each link is the easy part. Two runtimes that
answer one system call differently [cannot share a log](versions.md), and a checkpoint is one runtime's memory.

## Pinning against levels

With **levels**, each runtime can imitate earlier ones, and the log says which. With **pinning**, a
server keeps the very program that it started under. That program is part of the group's state, named
by its hash, until the operator's next `restart`.

Before either was built, an earlier trial read the 100 commits to `src/` that followed 0.3.0, and asked what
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

## What was built

### Where the program lives

| | A folder of programs, by hash | In the checkpoint and the entry (chosen) |
|---|---|---|
| A machine that lacks it | A new kind of fetch, with its own retries and choice of source | Copies a checkpoint, as it does anyway |
| The model's three rules about programs | Three orders to keep: store before the acknowledgment, fetch before the commit, prune by the whole log | They cannot be broken. The entry holds the bytes, and one rename commits program and files |
| Rot | A third scrub | The volume's scrub, which mends it from a peer |
| Cost | 5.5 MB a replica | The same, and one entry of that size at a move |

Only the second was written. Within the checkpoint, an attachment would have to be written again by every cut, and a
file would count against the server's limit and end up in images. So it is an object of the files' store that no inode has.

The build's runtime was 20.5 MB, of which 4.3 are loaded. Its debugging information is now a file beside it, which leaves
5.5 MB. A backup copies that in 25 to 110 ms on a busy machine when a group is formed, and 128 groups take 0.7 GB of a
disk. A replica launches the installed file if it has the right hash, so groups share its pages as before. Only between
an upgrade and the restart does each run a copy from sealed memory. A hard link would cost nothing, but a `cp` over the
installed file would then change every group's runtime at once.

### A `Switch` that nobody can reach

The first model left this open. If all copies die before a rename, and every replay then differs or crashes, step 6 forbids the
`Kill` that would get out. So the primary first logs `Retire`, which ends every process, and waits until it and a backup
have committed an ordinary checkpoint behind that. No replay from there runs any of the server's code. It also logs the
`Switch` only on a digest that a backup has matched, and never on its own word. The files had to be flushed anyway.
If this takes 30 s, the server starts under the old runtime, and `restart` says so.

The model has this as `UNREPEATABLE`, where a restart may leave nobody able to replay. It holds (11.7 million states), and gets stuck if the
`Switch` waits for no checkpoint, or only for the primary's. With two restarts it gets stuck too: both disks that have the checkpoint are lost
before either is copied again. If the second loss waits for that copy, it holds (14 million).

The `Switch` leaves the digest as it is, so it can hold its own as an ordinary logged digest. The rules for commits,
divergence and kills then needed no new case.

### When a restart moves a group

| Rule | Verdict |
|---|---|
| Whenever the primary has another program | Half way through a roll it would shut the third replica out, and end the way back |
| When all three are up, and have the same hash | A dead machine would keep a fix away, and machines that each build the release would never agree |
| When each replica last said that it has this release, and none has the running program (chosen) | One that was never heard is not waited for. If it is too old, it is unfit until it is upgraded |

The wish is in the `Stop`, so it survives a failover, and a crash of the server alone moves nothing.

### Wrong guesses

- A primary whose runtime is not running hands over at once. At a switch all three are between two runtimes, so they now count as sound then.
- An unfit replica had a checkpoint, and so kept its whole log for ever. It is now bounded like one that is being rebuilt.
- The simulator reported output under a digest that was on no disk. Its ledger dropped a logged digest that no copy had yet
  computed, which before the `Switch` could not happen.
- [Damage in the stored program was never mended](bugs/damaged-runtime-was-copied-for-ever.md).

### Left open

Only the audit has a second switch. The volume's and the log's
formats can no longer change under a group that rolls.

## Versions on links

The dialer's `Hello` has always had its version. The listener now takes the lower of that and its own, and
adds it to its verdict only if it is lower than the dialer's. So the bytes between equals are unchanged, no
flight is added, and a command of 0.4.0, which refuses a longer verdict, never gets one.

A new member is a `Since<N, T>`, which takes no bytes below version N. Tagged members would let either end skip what
it does not know, but would cost every message bytes, and hide from the sender that its peer ignores one.
The test of layouts lists today's messages as they are spoken at each released version from 5 on, and
compares them with that release's listing.

Notes pass through logs and checkpoints as bytes, with no link to give them a version. They grow at the
end, and a reader skips what it does not know. So do a transfer's messages. Giving them their link's version would
have passed it through the sink, the source, the lenders and the readers of views, for ten small messages.
