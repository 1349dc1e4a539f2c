# One verdict on health

**Problem.** A review counted 17 ways for a primary to leave, with 60 constants, four memories against circling, and five ways
to say "do not choose me". They also chased faults that no move could cure. In a run of 128 groups, lost paths to gateways caused 2,041
hand-overs. A peer's disk counted as good in the instant after a slow write. A long lag counted against a primary, but not against a backup.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| One figure for each replica, the longest wait, as the review proposed | A fault that all share hides every other. With one host file hanging everywhere, no peer is three times better, so a stuck disk or a drain would move nothing |
| One limit for all causes: leave when the wait times its duration passes a price | It fits slow machines: 40 ms for 0.7 s, or 5 ms for 5 s. But the same price leaves after one stall of 170 ms, which a busy disk has often. The [old limits](hand-over.md) each came from such a failure |
| A wait for each cause, in order of gravity. The gravest in which two replicas differ threefold decides | Chosen. The comparison is antisymmetric, so two replicas cannot each prefer the other. It also ranks the backups. Draining, a busy gateway and placement are rows with a fixed penalty |

Each replica also publishes its worst of the last 700 ms, and a primary compares its present wait with that. This replaced a meter of each
backup's lead, and is what keeps a primary from leaving for a disk that is as slow.

## Wrong guesses

- **A slow machine needs remembering only under the cause that it left for.** Sluggish primaries then came back as cures for starved ones, and
  took turns for ever in 30 of 61 seeds. The delay is now remembered for both.
- **A clock that stands in a freeze replaces the rule for thawing.** The log's round trips are on the real clock, and on a backup take over a second to
  settle. A replica that had been frozen for 3 s handed back after 0.7 s. They are now ignored for 1.4 s after a freeze.
- **A long lag can count towards a machine's delay, in any role.** A backup that has just caught up would look starved. Since rounds keep the lag short under
  overload, it now counts only as far as the replica itself is held up.
- **A new group's move to its home is one more mild fault.** It then waited for that replica to draw level, and clients came first: 236 groups of 600 moved, where 329 had.
  It has its own line again.

## Result

`simulate 1 600`, on 2c66790 and on the verdict. Other work lies between the two, and any change steers a seed, so the pauses compare small samples of different runs.

| | Before | After |
|---|--:|--:|
| Hand-overs; of those, for a slow machine | 1,662; 89 | 1,548; 55 |
| Takeovers | 4,155 | 4,110 |
| Crash: median, worst | 62, 67 ms | 63, 64 ms |
| Crash beside a laggard | 541, 644 ms | 525, 715 ms |
| Crash beside a distant backup | 300, 555 ms | 344, 429 ms |
| The same under strain (14 and 4 seeds) | 332, 1,004 ms | 635, 1,666 ms |
| Stuck read | 720, 740 ms | 717, 751 ms |
| The same under strain (5 and 8 seeds) | 730, 731 ms | 740, 1,216 ms |
| A slow primary is replaced | 2.8, 5.7 s | 3.4, 5.2 s |

In the worst stuck read the verdict came after 725 ms, as in the others, and the strained path took the rest. One seed of 1,500 on an earlier draft missed 1.5 s in that way, at 5% loss.
We put the later median for a slow primary down to long lags, which no longer count. That is the price of overload moving nothing.

Hand-over's own code went from 937 lines to 844, and `replica/policy` from 2,229 to 2,034, with the work on checkpoints and rounds. The aim was a third less, and it is missed.
The decision is now 150 lines. The rest is meters, races between paths and carrying the verdict out, and three fifths of the folder are not about hand-over.

## Two rules that came back

The verdict at first handed over in two cases where the old rules stayed, and their unit tests were eased to fit. They have their old inputs again.

- After a freeze only the round trips were ignored, so the timers that ran late while the backlog was worked off counted as starvation. Nothing counts now for 1.4 s.
- A backup's worst lag of the last 700 ms was no substitute for its lead. A primary that lagged by 1 s left for a backup at 300 ms, and could leave for one
  that had finished the same burst a moment sooner. What a hand-over gains is the time for which that backup has been ahead, so that is measured again.

`simulate 1 1000`, with probes. The scenario has gained stuck reads, rolls and outbound connections since 8f5c387, and each adds hand-overs of its own.

| | 8f5c387 | b6e892c | With these rules |
|---|--:|--:|--:|
| Hand-overs | 2,350 | 2,608 | 2,500 |
| Takeovers | 5,982 | 6,878 | 6,875 |
| Crash: median, worst | 62, 66 ms | | 25, 64 ms |
| Beside a laggard | 523, 680 ms | | 483, 564 ms |
| Beside a distant backup | 298, 643 ms | | 292, 626 ms |
| Crash under strain | 63, 436 ms | | 59, 553 ms |
| A slow primary is replaced | 4.2, 7.0 s | | 3.5, 5.6 s |

`replica/policy` has grown to 2,090 lines. These deletions were weighed, and none was built. Together they would give about 300 of the 600 lines that are too many.

| Deletion | Lines | What it would cost |
|---|--:|---|
| Races between paths: just leave a choked one | 130 | A hand-over for every load that fills the network, and no way to tell that a gateway should give up |
| Backups' trials of a slow host file | 45 | Two hand-overs for a file that hangs everywhere |
| The laggard's trial: go by its disk's ration | 70 | That says nothing of a narrow path |
| The sluggish machine, and its hesitation | 30 | A primary that adds 5 to 20 ms stays for good |
| One watcher for memory and volume | 30 | Nothing, but it deletes no rule either |

## Against 0.4.0

`simulate 1 1000` on each. Today's scenario has more kinds of fault, and a seed does something else in each, so only the rates compare.

| | 9f53f1e | 0.5.0 |
|---|--:|--:|
| Faults drawn | 15,265 | 17,327 |
| Hand-overs; for 100 faults | 2,315; 15.2 | 2,469; 14.2 |
| Takeovers; for 100 faults | 5,787; 37.9 | 6,895; 39.8 |
| Crash: median, worst | 62, 122 ms | 60, 64 ms |
| The same under strain | 63, 3,669 ms | 62, 826 ms |
| Beside a distant backup | 285, 664 ms | 308, 655 ms |
| The same under strain | 342, 812 ms | 352, 890 ms |
| Cut off or frozen | 62, 122 ms | 59, 354 ms |
| A slow primary is replaced | 4.2, 6.2 s | 3.7, 5.0 s |

The 354 ms is a lightly loaded primary whose kernel still answers, which [gets 300 ms more](crowded-machine.md) on purpose.

`replica/policy` ends at about 2,170 lines, against an aim of 1,486. We read its health half again and looked for names with no user, and found nothing dead.

| Part | Lines |
|---|--:|
| The verdict, and carrying it out | 470 |
| Meters of the machine, its stalls, its lag and a spin | 330 |
| Races between paths | 190 |
| Slow host files | 140 |
| The laggard | 90 |
| Not about health: checkpoints, copies, the log's room, pacing and limits | 950 |
