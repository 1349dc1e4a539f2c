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
measurable for one group (5.3% against 5.1), since the backups set the pace. They now tell from the slow beat that the group is idle, and review
on the same tick. That gave **3.1%**, with about 50 wake-ups a second for each replica's loop. Each figure is one run of 10 s on a busy machine.

## Resting

A message costs about 130 µs here, at both ends together, so 1% pays for some 70 a second and nothing else. Beats, conditions, reports and pings were over 100.

**Wrong guess:** that fewer must mean a longer pause after a crash. Nobody waits for an idle group, and a gateway already tells all three replicas of a client's first packet, when it
asks for a lease. So detection can begin then.

| Option | Verdict |
|---|---|
| Longer timeouts for idle groups | Not built. The first client after a crash would pay them |
| One beat for all the groups of two machines | Not built. Replicas are separate processes, and fail separately |
| Each message names the silence that will follow | Not built. It is a field in five kinds of message, and the listener must still cut it short |
| **A group [rests](../src/replica/README.md#rest) while every node is calm** | Chosen. One rule serves every timeout: up to a second of silence is excused, but none after waking. Anything amiss ends the rest, so no code that handles a fault runs at the slow pace |

One run of 8 s each, with diod, by `/proc/*/schedstat`, on a busy machine:

| Step | Share of a core |
|---|--:|
| Before, on that day | 3.65% |
| The spin watch waits on the server's own futex | 0.25 less |
| The host and the disk are looked at every 5 s | 0.3 less |
| Beats, conditions and reports each second, and pings every 5 s | 1.7 less, which leaves 1.41% |
| All of a replica's timers on one tick, and an entry every 3 s instead of each second | **0.95%** |

Half of what is left is the replicas' loops, at nine wake-ups a second. A server with timers of its own, such as Redis, still costs an entry for each.

It has costs. With no client about, a crash is noticed after up to 1.25 s instead of 0.24, and a stuck disk after 4 s. Refusal may begin a second later.
An idle log grows a third as fast, so freed space takes up to an hour to go back.

Two faults of the first version showed only in real runs. Backups learnt of each commit with the next beat, and logged that as a pause of 992 ms. And a gateway's main thread
was told of the rest one turn late, so it took the group for silent.
