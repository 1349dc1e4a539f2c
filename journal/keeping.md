# Which checkpoint stays while the log is full?

**Problem.** [A doubt](doubts.md) ends through a third copy, or through a replay from a checkpoint on which two machines agreed. The model took it that the log reaches every checkpoint, and nothing made sure that an agreed one existed.
So [a rebuild could copy wrong memory](bugs/rebuild-copies-wrong-memory.md), and [a server that is not deterministic stayed in doubt](bugs/doubt-that-never-ends.md). Both were regressions from 0.6.0.

## Options

| Option | Verdict |
|---|---|
| A second checkpoint on each disk | Not built. Its log must stay too, and the log is what is full. It would also change the volume, which an old runtime writes |
| Cut, but commit only after a sweep | Not built. It needs no order among replicas. But a loan's sweep waits for the maker's commit, and a backup that keeps cutting is never free to sweep, so it needs the chosen rule as well |
| Only the primary keeps one, by borrowing | Not built. It cannot borrow while it is being copied, and a new primary may have none |
| Cut if any peer has an agreed checkpoint, as exports do | Spin loses the last one in 38 steps. After a loan, two replicas have the same log and are overdue at the same entry |
| Hold clients back while the log is full | Not built. Every group with a small disk would pause for its sweeps, to spare a stall that takes a bad chip and a second fault |
| **The newest agreed checkpoint stays, and a new one stays until its sweep** | Chosen. Ties go by slot. News that is late can only make a replica wait, so it needs no message. `models/keeping.pml` holds over 11 million states |

The log then grows beyond its room, up to the limit that a rebuild already had: a third of the free space. At that limit the replica cuts, as before.

For a server that is not deterministic, no checkpoint after its first draw is ever agreed. The group had already found that out, when three independent copies all differed, and had forgotten it.
It now stores the position of that sweep. Until a later one agrees, a sweep that differs raises no doubt, and nothing is kept for one. One faulty machine cannot bring that verdict about, since two of three independent copies would still agree.

## What each step gained

These are failures in the simulator, whose logs hold as few as 100 entries.

| Step | `rebuild` | `memory` | `secret`, which is new |
|---|---|---|---|
| Before | 5 of 200 | 2 of 400 | |
| The rule above, and the stored verdict | 0 of 200 | 1 of 200 | 10 of 100 |
| No turn for a backup that has the only agreed checkpoint; the story no longer wipes that very disk | | 2 of 400 | 5 of 200 |
| Each log stays from the primary's agreed checkpoint, or else from the peers' newest; a peer's wish waits as an export does | 0 of 150 | 0 of 281 | 5 of 150, with [one cause](bugs/doubt-that-never-ends.md) |

The share of `memory` seeds that stall with no agreed checkpoint left fell from 8% to 4%.

## What went wrong on the way

- **A loan was given in the 200 ms between two sweeps.** The old rule preferred a sweep only if one could begin at that moment.
- **An agreed checkpoint was of no use, since the other replica had trimmed its log past it.** That happened in two ways. It was agreed only later, or a newer one had been agreed and was then lost with its disk.
- **A log broke its bound in one ordinary seed of 500.** A loan's commit waits for a peer that is copying, until the log is overdue. We had made the log not overdue.
- **A forced restart hung.** A diverged backup never commits its cut, and the primary kept its checkpoint for that cut's sweep.
- **A server that diverges all the time had both backups replay without end,** in one ordinary seed of 200, from checkpoints that grew ever older. A replica in doubt now keeps a checkpoint that is not agreed only if it can go back to one that is.
  That seed then passed. We did not show that the change removes the loop rather than only moving the seed.
  The later theme `chance` gives every seed such a server. It has not looped in 250 runs, but nor did it in 100 with that change undone, so the question stands.
- **A wrong guess:** that an empty replica trims away the log which it would need to go back. It never has that log. The primary begins it at a checkpoint.

## What is left

The only agreed checkpoint can still go with its disk, to a `Kill`, to an export once no sweep is pending, or at the log's limit. A doubt then stays, `status` says so, and no wrong answer leaves.
