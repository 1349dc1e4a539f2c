# Leads

Suspicions from independent model testers and from reviews, and what fixes left over. None has a test.
Unless it says otherwise, each comes from reading the code.

## May lose data or answer wrongly

- `Leader::state_is_safe_without` trusts a peer that it has never heard. If c was rebased and died before its copy,
  and a restarts and tells b to drop its state, then a has the only copy. Distrusting that peer would stall commits
  while b copies.
- `restart`, `reload`, `export` and views go by the commit, which a gateway learns of up to 150 ms later.
- A loss that was detected is kept only in memory, so restarting the gateway and the replicas hides it.
- An empty replica can join a stale peer while the gateways and the other peer are away. The gateways then follow.
- Replicas that return with a file from before a gateway was added do not ask that gateway.
- A deposed primary's log can look the newest to whoever picks a folder for `export --state`. It now names the epoch.
- One wrong reply from diod at `memory_limit` ([memory-after-bursts](memory-after-bursts.md)) has not been reproduced,
  and nobody has tried again.
- A host's bind mount of a `data` folder gives the server stale files.
- A host folder that was renamed inside scratch, and host names that were removed, revert at an upgrade.
- A file that a backup's host lost before the server first read it stays visible after a failover, until `reload`.
- An incremental job that lists no folder can still miss a write from up to `--max-age` before it.
- An upgrade from 0.3.0 says nothing of a save that fails at once. `restart --force` soon after a refused signal kills
  without sending another.
- A start on a host with an older `data` list makes exports omit that folder.
- A replica without CAP_DAC_READ_SEARCH knows of no covers, so its server may read another group's.
- An out-of-memory kill by a neighbour on two machines, inside an entry, still counts against the server.
- One audit of PostgreSQL, at a load average of 79, flagged promise 5: a wiped replica and a whole one served while the
  third was down. The restart rule allows that with the gateways' word, so the audit's window is the likelier fault.

## May stall or grow

- A primary whose entries reach nobody does not resign while a backup is rebuilding or drained.
- A disk that fails now and then may pile up `log/damaged.N` folders before its replica catches up.
- The replica's unit has no start timeout, so a long log may be killed at every start.
- A heap of tens of GiB that is new since the last checkpoint could bring its first cut near 1.5 s. Shared memory is
  hashed inside the cut.
- On machines that have shrunk, shared pages and whatever the replay writes must still fit.
- Accepted connections that the server never reads hold 128 KiB each beyond the budget. Replayed output of `exec` is
  held in memory.
- 256 host lookups that are stuck at once block the rest.
- On a full volume, a server whose own files and its users' are of one owner loses half its room with each folder that fills.
- A gateway that receives from a client but cannot send to it is not got round. The reset of a connection that is given up
  is sent only once.
- The stack accepts peers in 127.0.0.0/8, which matters on a gateway with `route_localnet=1`.
- A simulator seed missed 1.5 s with a backup 113 ms away: the winner was in a cut, handed over, and the second election
  cost 0.5 s.

## Never tried by a tester

The packaged units under systemd, cgroup v2, views of users other than root, the limits on closing connections, groups
that share machines, and the clients' timers under CUBIC.
