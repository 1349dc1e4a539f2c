# One configuration for the whole fleet

**Problem.** Every gateway kept links and leases with every replica, and every restart needed every gateway as a witness.
128 groups and 32 gateways [never became steady](fleet.md#9-one-cell-of-128-groups-never-became-steady), and ran only when split by hand.

| Option | Verdict |
|---|---|
| A gateway attaches to a group when it has a client for it | Not built. Under ECMP every pair has clients, and a restarted replica cannot know who was attached |
| Each group hashes to a few gateways | Not built. Routers could not follow the hash, and no gateway would serve all of another's groups, so none could give up its clients |
| **Named pools** | Chosen. Each node cuts the file down to its own part as it reads it (`config::part_for`), so no code behind that knows of pools |
| Pools, and forwarding between them | Not built. A prefix for each pool does the same in the router |

## Cost

`bench/fleet scale` runs one real gateway and one real group among stand-ins, with 128 gateways in 32 pools. The real gateway's pool has 16
groups at each size. One run, idle, on a busy machine:

| Groups | The gateway | A primary | `status` |
|--:|---|---|---|
| 16 | 2.8% of a core, 24 MB, 129 files | 2.2%, 46 MB, 42 files | 0.08 s |
| 128 | 2.7%, 24 MB, 129 | 2.1%, 50 MB, 42 | 0.18 s |
| 1,024 | 2.8%, 27 MB, 129 | 2.4%, 54 MB, 41 | 0.68 to 0.80 s |

A later run, on four cores of a much busier machine, gave 2.3, 2.3 and 2.8% for the gateway, 1.2, 1.6 and 2.0% for the primary, and 1.0 to 1.4 s for the largest `status`.

The release's code, on four such cores, gave 1.8, 1.9 and 1.8%, and 1.2, 1.1 and 1.1%. So the cost is flat. Its largest `status` took 1.4 to 2.3 s there, which **misses the second** that we aim at; we did not time it on a quiet machine.
The stand-ins share those cores. The command itself takes 1.6 to 1.9 s of CPU, of which TLS handshakes are 45%, and 16% is outside the part that runs in parallel.

`status` shakes hands with 3,200 nodes, so it uses a thread for each 128, up to the number of cores. A plain bound on open calls would have made
dead nodes wait for each other, a second at a time. So the bound leaves out calls that have [outlasted 10 ms of silence](bugs/stalled-status-called-groups-down.md).

## Moving a group

A move is a change of the group's gateways, which [admission](../src/log/README.md#changing-the-gateways) covered only with one gateway that stays.
`models/restart.pml` now has a restarted replica whose file names the pool that was left (`POOL_LEFT`, 24 million states) or the one that was
joined (`POOL_JOINED`, 8 million), while the other pool is never fenced. Both hold, with no change to the code, and fail without admission or
without rosters in the stamps.

Our first `POOL_LEFT` failed. It admitted the new pool as soon as the three replicas had heard of it, in whatever epoch. The code has the primary
count only peers of its own epoch, and with that the model holds. A variant that needs no second disk also held, so with one restart
the model does not show why that rule is there.

Reading the code for this found one gap: a replica forgot a removed gateway's lease at once, so a failover in the next 640 ms would not have waited for it.

## Where primaries belong

Each group used to take the emptiest of its three machines, in the file's order. That can be uneven where groups overlap. Now a group may also
push a chain of others aside, which a test compares with every possible choice for seven groups.
