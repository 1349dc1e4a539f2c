# Three audits missed 1.5 s on a saturated host

Status: not reproduced

No change to the system was needed: the misses do not show on a machine that runs nothing else.

**Found by** the audit, whose seeds 1001, 1017 and 1021 had pauses of 1.6, 1.7 and 2.9 s [at load averages of 29 to 147](../audits.md#the-seventh-audit).

**Where the time went.** To other jobs. On a quiet 32-core machine, at load averages of 7 to 16, every promise held in three runs of each, in turns. These are the longest pauses with a majority, in ms:

| Seed | 0.3.0 | With the first fixes of 0.4.0 |
|---|---|---|
| 1001, `--faults 28 --load 3125` | 799, 1,008, 1,022 | 771, 761, 1,032 |
| 1017, 7 faults under the hot load | 890, 485, 446 | 547, 558, 542 |
| 1021, 6 faults under the hot load | 490, 1,031, 1,032 | 1,033, 1,005, 1,026 |

The last two had run lists of kinds that were not written down in full. I took `crash_primary crash_all_three crash_before_commit drop_entries_that_ran crash_gateway freeze_primary`, with `switch_over`
for 1017, which fits their description. Under the hot load, all clients were served again 5 to 8.6 s after all three replicas returned, in both releases.

**Test.** Those commands. They need a quiet machine, so CI does not run them.
