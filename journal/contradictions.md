# Where the manual contradicted itself

**Problem.** A model reader listed every promise of 0.5.0, and found eight pairs that disagreed. We asked of each which sentence users need.

| The stronger sentence | The weaker | Settled by |
|---|---|---|
| Only the current primary transmits | A packet that has passed a gateway may come late | Words. Nobody can recall a packet, so both pages now put the fence at the gateway |
| Two live replicas resume in 1.5 s | They must be `ready` | The stronger. A laggard [skips ahead](bugs/crash-beside-a-laggard-misses-the-bound.md), so the README drops that condition |
| A slow follower delays nobody | The primary's server rests for a backup that is behind | Words. No commit waits. Without the rest, protection would never return under a full load |
| Bad memory does not reach two disks | A rebuild spreads it | [Code](bugs/rebuild-copied-wrong-memory.md) |
| An image loses nothing | It lacks quotas and snapshots | [Code](bugs/image-dropped-the-quotas.md) for quotas. Each snapshot needs its own export |
| Clients reach every listener, and `statfs` ignores the disk | `ports` limits them, and `df` shows the disks' limit | Words. The weaker sentences are the safe ones, and the table of calls was out of date |
| A cold read holds up only its thread | Some hold up all | Code for most. [The rest is open](bugs/some-cold-reads-hold-up-the-server.md) |
| Buffers fit the memory limit | Clients that never read can get the server killed | [Code](buffer-budget.md) |
| Maintenance pauses nobody for 1.5 s | Clients wait while the only gateway restarts | Measuring. Four restarts in a lab paused a Redis client for 118 to 213 ms. Only a reboot is longer, and nothing can carry packets then |
