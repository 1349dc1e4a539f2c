# What may a far copy believe about its own disk?

**Problem.** A model tester found nine ways in which one bad block or failed read cost a far copy its rounds, or left holes that nothing reported. All assumed that the far disk is sound.
A round that could not be read counted as absent, and a hash in the index counted as its data. The logic lay in the command, where no test could fail a read.

**Choice.** It moved into `volume::FarCopy`, with two rules. A block is reused only if every round was read and none has it. Known damage is stored until it is mended or its rounds are gone.
A test fails each read of a start, a round and a check in turn, once and for good. Except where a figure is given, the options below were decided by reasoning.

## A round that cannot be read

| Option | Verdict |
|---|---|
| Take no round until it reads again | One bad sector would end the mirroring |
| Keep all rounds' maps in memory | It helps only until the next start |
| **Take every block of the store for used, and append** | Chosen. It costs only room, and the operator ends it by deleting the file |

The next round's number cannot be guessed from the readable ones: after thinning, the rounds may be 1 and an unreadable 50. So the newest number is also in `findings`. If that is lost too, the mirror waits, and says which file to delete.

## Where is damage recorded?

| Option | Verdict |
|---|---|
| In each round's manifest | One block is in up to 200 rounds, and each would be rewritten when it is found and when it is mended |
| **One list of blocks, by address, place and hash** | Chosen. A round's map says whether it has one. Losing the list only makes the folder count as never checked |

An address alone would be unsafe for mending, since 0.7.0 may have run in the folder and used it again. So a block is written only where a round's own index leads to it.
A transfer that may skip blocks first marks the folder as never checked. Otherwise a crash between its commit and the list's would hide a hole.

A folder of 0.7.0 has no list, and may have holes. Checking it before the next round would leave 2 TB without a new round for hours, so the check runs at full speed between rounds.

## What does a promotion read?

| Option | Verdict |
|---|---|
| Nothing, and go by the list | A block that went bad since the last check would still cost the earlier versions |
| Everything | Hours, while the site is down |
| Keep the rounds until the peers have copied | The runtime would have to leave their blocks alone |
| **What is not in all rounds** | Chosen. A block that all rounds share is bad in all of them, so deleting the others loses nothing of it |

## How are host files left out?

| Option | Verdict |
|---|---|
| Keep them in the attachments | A new format in the runtime, which reaches a group only at its next restart |
| Send blanks for their blocks | The hashes would no longer match, so sinks, checks and replicas would all need to know of such blocks. The hash of a short secret can also be guessed at |
| **Offer a tree without them** | Chosen. Only the source changes, so it also works with a mirror of 0.7.0, and with any runtime |

The first version left out every nameless file. The tests' model then missed files that were deleted while open. Those are the group's own, so they stay, and so do old versions of files that are being saved.
