# What an idle group costs

**Problem.** An idle group and its gateway took 5 to 6% of a core, so 128 of them took 7.7 cores. The aim was 1%.

A profile showed no hot spot. The cost is waking up: about 430 times a second in all, at over 100 µs each on a virtual machine with cold caches.

| Thread | Wake-ups a second | Share of a core | Why |
|---|--:|--:|---|
| Each replica's loop | 89 to 116 | 1.3% | Only the primary knew that the group was idle. Backups reviewed their role 40 times a second, and told both peers their condition 20 times. Beats, reviews and each link's ping had their own moments |
| Each runtime's watch for spins | 20 | 0.07% | A fixed sleep |
| Each replica's look at its host | 2 | 0.07% | Some twenty files of `/proc` and `/sys` |
| The gateway | 51 | 0.5% | Reports, pings, and a review every 50 ms |

Now beats and pings fall on one tick of 100 ms in each process. Its phase is random, since hundreds of replicas that woke together would
hold up their busy neighbours. A gateway without clients reviews its standing only when a service could first have ended. Its threads also used to
visit every group at every wake-up, and now visit only those with work. By itself this gained nothing
measurable for one group (5.3% against 5.1), since the backups set the pace.

## Why not 1%

A message costs about 130 µs here, at both ends together, so 1% pays for some 70 a second and nothing else. Beats and conditions are about 40, reports
and grants 40 for each gateway, and pings 24. Fewer would mean noticing later that an idle primary or a standby gateway has died, which takes
0.24 and 0.5 s now. We kept those times.
