# Testing the fixes to the log

An independent model tester set out to break [the sealed sectors](sealed-sectors.md), four smaller fixes to the log on disk, and
[borrowed floors](restart-rule.md#4-a-floor-that-the-gateways-cannot-replace).

## What broke

| Find | How |
|---|---|
| [A log that had started again passed for whole](bugs/log-that-started-again-passed-for-whole.md), and a write was lost | A lead, told as a story in the unit rig |
| [Damage to a first frame went unreported](bugs/damaged-first-frame-passed-for-an-old-one.md) | Reading, and then one random flip in 10,000 |
| [Two healthy replicas stalled for good](bugs/laggard-and-restarted-leader-waited-for-each-other.md) | The audit, under bulk uploads |
| The audit's volatile disks [could not be crashed after a failure](bugs/audit-could-not-crash-a-volatile-disk-that-had-failed.md), and [flushed by themselves](bugs/volatile-disk-flushed-by-itself.md) | Combining two options; repeating a test |

The stall had nothing to do with the changes under test. It took bulk and a small log, with which a second's absence is enough to need a
checkpoint. Each half of it had been a fix of its own, and the two had never met in a test.

## What held

| Tried | Result |
|---|---|
| 40,000 power losses in `tests/log/power_loss_test.cc`, each on what the last one left. One or two writes are under way, and each keeps none, all, all but one, one, a first part, a last part or any of its sectors. A longer file gets any size in between | No finished write was lost, and no tear was taken for damage |
| 40,000 flipped bits in the last write, after the fix | All were reported |
| Killing the salvage of a damaged log at each `rename`, sync, `mkdir`, `unlink`, write and open, twice in a row, by `strace -e inject` | All 118 cases ended with the same entries and promise, marked incomplete |
| Reading the second sync, the retries and the allowance for a way to acknowledge too soon | None. A write that lengthens its file never has another behind it, and a failed write is sent again whole |

The suite runs 200 of each of the first two, and adds files that were only reserved. Each fails if the rule is broken in its direction.
Large sectors were only read, and left to their own test. The audit tears at 4 KiB at the finest.

These audits had `--volatile-disks`, on a machine that was heavily loaded for the first three.

| Server and load | Seed | Faults | Promises 1 to 6 |
|---|---|---|---|
| Redis, forking | 15591 | 14 of the first and fifth sets | Held |
| diod | 28910 | 12 power losses and kills | Held |
| diod, uploads | 5126 | 9 of those | 3, 4 and 5 held. The stall broke 6, and with it 1 and 2, as clients gave up |
| *After the fixes:* diod, uploads | 30605, 15118 | 7 and 9 of those | Held |
| PostgreSQL | 15636 | 8 of those | Held |
| Redis, forking | 3203 | 14 of the first set | Held |

Two earlier runs ended at their first fault, through the audit's own bug. No replica called its log damaged as it started. The scrub did, but only of disks
that had been shut down under it.

The simulator, with its new finale, failed 2 of seeds 1 to 4,000. Both were a lead that was known: `status` says "protected" just after a stalled
primary is deposed.
