# Many groups on one machine

**Problem.** 128 groups that had just started on one machine changed primary 8 or 9 times in 20 s, with no fault. We grew towards that size with the same crowding:
32 groups on eight cores, which other work shared, with 100 connections and 19 requests a second each (`bench/fleet rehearse --no-failures`). Two runs had 9 and 5 changes.

The logs put all but a few in the first three seconds, while 96 runtimes started. Replicas' loops then ran 100 to 480 ms late. That showed as three different faults.

| It looked like | Because | Change |
|---|---|---|
| A silent primary | A new group counted as busy for 5 s. So it beat every 10 ms and was missed after 60, just when the machine was fullest | A group starts idle. So does a new primary, unless a gateway has clients |
| A stuck disk | The kernel's writing thread waited for a CPU. The backups were on the same disk, but an idle group writes too seldom for them to show it | An idle primary bears a second more |
| A silent primary, later | Thousands of clients connected, or verified their files, at once | Below 0.5 MB/s, a leader whose kernel answers a [probe](failure-detector.md#asking-the-kernel) gets 300 ms more |

The first two together gave 0 and 0. The third is for the stalls that we saw outside the measured time. It costs a lightly loaded group 300 ms when its primary's process
freezes on a machine that lives, and nothing in a crash. A busy group does not get it, since there a stall of 250 ms is worth a failover.

We did not make a rule of "same disk, so no hand-over". One replica's writes can stick by themselves, as in a throttled cgroup.

Each of these light groups takes 0.15 of a core, mostly for beats and leases, against [0.01 at rest](idle-cost.md).

## At full size

128 such groups took 25.5 of a quiet machine's 32 cores, and had a p99 of 332 ms: 384 logs and their checkpoints shared one virtual disk, whose writes took up to 650 ms.
From their start through 8 s of load, no primary was deposed. But **three handed over for a stuck disk.** In the one that we read, a write took 380 ms, while the backups' latest had taken under 120.

Ten minutes at half that load, on another 32-core machine with af29d1d, were far worse: **358 changes,** and a pause of 2,854 ms. All 12,800 connections were intact.
Of the changes, 182 were for a stuck disk and 40 for silence. At least 141 came in the first 15 s, and 4 hand-overs or depositions in the next 70.
That machine's CPUs waited for their host's for 2,326 s in all, against 1 or 2 s in a quiet run of a minute. We did not keep its logs, and have not run it again, so we cannot say how much that explains.
That became [a bug of its own](bugs/crowded-machine-moves-primaries.md).

## Stalls that keep coming

The logs of that run were gone, so we put the crowd into the simulator. In `simulate crowd`, each replica's loop and disk stall about five times a second, for up to 100 to 700 ms, and its server half as often.
That is harsher than any machine that we saw. Its changes of primary had three causes: a stuck disk, a slow machine and silence.

| 300 groups, 30 s each | Before | After |
|---|--:|--:|
| Groups that changed primary after the first 10 s | 291 | 35 |
| Hand-overs for a stuck disk, from the start | 1,195 | 227 |
| For a slow machine | 767 | 254 |
| All takeovers, of which about 650 are the start and a final fault | 4,482 | 1,213 |

A replica needs six stalls to learn of the crowd, so most of what is left comes in the first seconds. We read six of the later ones. Three were writes that had waited for about 0.9 s. The others were silences, probably of simulated links, which
time out unless both ends happen to run at the same moment.

| Option | Verdict |
|---|---|
| Never hand over on one machine | A throttled or frozen replica would keep its place. And three crowded machines have the same trouble as one |
| The kernel's pressure figures | Not built. They are means over all tasks, and it is the tail that moves a primary |
| Remember the longest stall for 30 s | Not built. One real fault would then slow the cure of the next |
| Remember the sixth longest, and allow four times that, up to what promise 4 leaves | Chosen |
| A fixed margin against a backup on the same disk | Added, since it needs no learning. The simulator's machines are separate, so the table does not show it |

With real programs, 16 groups on four cores, as crowded as 128 on 32, changed no primary from their start through 75 s of load. Their worst pause was 251 ms. They shared the disk with far fewer logs, and
**the ten minutes with 128 groups have not been run again.**
