# Weighing the server before any limit falls

**Problem.** The runtime's meter was built never to count too much, since a high figure refuses memory or kills. The replica added that figure to the machine's free memory, to learn what the machine has for the server.
There a low figure does the same harm: what the meter misses passes for another program's. A model tester showed it in three ways.

| What happened | Why the figure was low |
|---|---|
| [A forking server at 47% of each machine was killed](bugs/forking-server-was-killed-for-free-memory.md), and one at 38% got ENOMEM | Its heap's shares belonged to children that had ended: 32 MiB were counted for 636 |
| [An idle server was killed after a change of primary](bugs/restore-to-disk-lowered-the-grant.md) | The last primary had it on the disk: 25 MiB were counted for 449 |

The figure is also low while a child and its parent copy the pages that they shared, and just after the server has grown. No resident size shows the first, and the second is a race with the reading of free memory.
No one number can be both never too high and never too low while the server runs on, so there are now two.

## Options

Only the last two were built.

| Way | Why not |
|---|---|
| Mend the meter alone | A running server keeps its runtime until it restarts, so those of 0.5.0 and 0.6.0 would stay in danger. And it cannot be exact |
| Stop the server for an exact walk | A pause that grows with the number of processes |
| Read the replica's cgroup, which the kernel keeps exact | A replica need not have one to itself |
| Lower a limit only after the figure has been low for a while | Under a steady stream of short connections it is low all the time |
| Take the sum of resident sizes as the upper bound | For a thousand workers that is many times the machine, so a leak on a shared machine would never get ENOMEM |
| Log the upper bound, so that the runtime's grant stays up | The logged figure also refuses memory. A busy forking server would get ENOMEM for good after any small fall of the limit, and one that was restored to disk could accept no client |
| Count each family as at least its largest member | Kept, for `status` and ENOMEM. It is still a lower bound |
| **The replica weighs the server, from above, before anything falls** | Chosen |

## The rule

The meter's figure may raise a machine's room at once. If it would lower the room by more than a 64th of the machine, or 128 MiB, the replica first weighs its runtime's processes on a thread of its own,
between two readings of the free memory. The room falls only as far as that result says (`policy/memory_account.h`).

A weighing adds up each process's share of its pages. That is exact if no process began or ended meanwhile, which the lists before and after show, together with the faults that the supervisor has inherited from those it reaped.
Otherwise the processes that share most count in full: one for each change that was seen, and eight for children that neither list has. To be missed, more parents than that must each have an unlisted child just as they are read.

The grant in the log still falls by whatever figure a primary logs, since old runtimes compute it. So each replica keeps a grant of its own, which falls only to what it has weighed, in memory and on the disk.
The primary kills only a server that is beyond both. No machine's count is compared with another's any more.

## How it was checked

All runs were on a busy machine, with a false `/proc/meminfo` and no real cgroups. The tester's three cases were right with the weighing alone, and again with the meter's new floor.
A group of 0.6.0 whose replicas had been rolled, and whose forking server still ran the runtime of 0.6.0, answered all 151 requests in 40 s, with no kill.

## The weighing alone let a leak fill the machines

A model tester ran a forking server of 200 MiB with 30 short-lived children beside a neighbour, and made it leak. With eight children counted in full, it weighed more than the machine, so its limit never fell.
It filled all three machines in three runs of three, where 0.6.0 gave ENOMEM in time.

We first looked for a tighter upper bound, in which each uncounted child hides only one share. A burst of short children breaks that, and with five processes it is still nearly three times too large.
But no upper bound is needed here. "Beyond half of what the machine has for it" means "holds more than is free". If even the meter's low figure says so, it is true. So the limit is also at most the larger of the free memory and the meter's half.
That cap is worked out afresh at each reading, so a low figure leaves nothing behind, and it lowers neither the grant that the primary goes by nor the figure at which it kills.

## What is left

A server that keeps forking beside a neighbour, and grows by touching what it has mapped, is not killed before the machines are full. It is then dealt with as a death.

The blame for a runtime's death still goes by the logged grant. A replica that has just started has no grant of its own, and taking its first weighing for one would excuse a request that fills the machine in every replay.
So a grant that fell too far can still matter, but only if all three machines then really run out of memory, in the same entry, twice.

## Cost

A machine whose free memory is steady is never weighed. Otherwise it is weighed at most twice a second, and for at most a tenth of one thread's time. A server of one process needs no walk of its page tables.
While a server keeps forking, its limit falls later beside a neighbour than it ideally would, by up to half of what its processes share, for each process that counts in full.
