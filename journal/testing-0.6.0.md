# What did independent model testers find for 0.6.0?

Each wrote none of the code, and showed each find on the real programs, with a control. The finds have [their own files](bugs/README.md), or are among the [open bugs](open-bugs.md).

| Part | Finds | Of those, caused by a fix | What held |
|---|---|---|---|
| Restores of runtime state | 3 | | 128,000 requests of random operations through about 300 faults, with no divergence |
| Six databases and brokers through stalls | 8 | | 234,000 checked steps through 83 faults, with nothing lost, repeated or reset |
| Earlier testers' leads | 15 | | 115 faults, in part with mixed releases: 29,263 appends, 1,661 commands and 621 exports |
| The fixes to TCP, the clock and `exec` | 8 | 1 | About 15,000 conversations through 101 faults, with no wrong byte |
| The first fix to saving over files | 9 | 3 | 103 of 104 ways to save through Samba, Ganesha and sftp; 4,105 random saves through 143 faults |
| The first fixes to `trust` and covers | 5 | 1 | 45 runs of `trust` under faults, and ten mixes of releases |
| The fixes to replay and deadly requests | 3 | 1 | 4,477 requests through 24 faults; 3,750 nested epoll sets, as on Linux |
| The fix to starved input | 2 | 1 | Beside a job and a frozen backup, a wait of 0.18 s where 0.5.0 had 16.7 |

No tester has run the fixes to checks between users, to what quotas count, to the clock in a gateway's outage, to rejoins, to damaged logs and exports, to `init`, `roll` and reloads, or those that answered the finds above.

Every tester of fixes found a bug that a fix had caused, though each of those fixes had passed its own tests and the case that first showed its bug.

## The second batch of fixes

Three model testers tried damaged disks, full shares and rolls, and made 23 finds. Their checked records, of about half a million replies, had no wrong byte. Nine more then tried the fixes and the changed tests.
Most who tried a fix found something that 0.5.0 had done right. Three fixes were undone for that:

| Fix | What it broke |
|---|---|
| [A seal for a killed replica](bugs/restart-with-a-gateway-down-stalls.md) | A restored disk passed for sealed, and a confirmed write was lost |
| [A limit on forks](bugs/forks-took-a-checkpoints-half.md) | A stock forking server failed at its eighth client |
| [Slow clocks beside hidden input](bugs/timers-overtake-hidden-input.md) | Every timer was seconds late, with no fault |
