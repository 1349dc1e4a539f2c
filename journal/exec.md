# How a command runs inside the group

**Problem.** `smbpasswd -d bob` on a host printed "Disabled user bob.", and bob went on logging in,
because the host's copy of `data` is stale. On a full share, no command could delete a file. The only
way in was to run sshd beside the server, which fails exactly when the server's start does.

A command must run once on all three replicas, stream both ways, and survive a failover.

## How its bytes travel

We built only the last of these, and judged the others by reading.

| Option | For | Against |
|---|---|---|
| A TCP connection through a gateway | Streams, windows and failover exist | It needs its own authentication, on the clients' side of the gateway, and a route that operators may not have |
| A `tcp::Streams` connection, with the command line speaking TCP inside its link | The same | The stack has no active open, and it takes three streams, signals and a status |
| Host requests and answers | They are replicated, and answered once | They bypass the output gate, and one that is open cannot carry new output |
| A table of jobs in the replica, like the connection table | A resend needs no entry | A second copy of the state, to be rebuilt from each checkpoint |
| **End to end: the runtime and the caller each keep what the other has not taken** | The replica keeps nothing. A message in is a control, and a message out is part of an entry's outcome | A resend costs an entry, once per failover |

The processes are ordinary ones with a job number, their streams are ordinary pipes, and they are
stopped by the same code as the server's.

## Exactly once

If one message both named and started a job, a caller that never heard the answer would send it again,
perhaps after the job had finished and been forgotten. Remembering finished jobs only moves that limit.
So the caller first opens a random id, sends that request only once, and starts the job when it has the
answer. It draws a new id for each primary until then. That costs one more round through the log.

## Output commit

Our first plan was to release a job's output with the clients', once two disks hold the digest. That is
not enough. When copies differ, a new primary asks the gateways what clients have seen, and passes over
the replicas' own claims. No gateway sees a job's output. So it leaves only once its digest is in the
committed log, which binds every later primary. The primary logs that digest at once, instead of within
50 ms, which would have capped a stream at 1 MiB per 50 ms.

## Failover

A crashed primary's link stays open until it times out. So the caller keeps a link to each replica, and
a replica announces when it begins to serve. The caller follows the highest epoch, with no timer.

A caller that vanishes cannot be told from one that is failing over, so a job has a lease, on the
group's clock, which stands still while the group is down. 20 s lets a transfer outlast a bad link.

## The host's current programs

A command must not run a program that was replaced a moment ago. Ten runs of each, in a lab:

| Before each command | `true`: entries, bytes to a backup | `smbstatus -V` |
|---|---|---|
| Forget all host files, as a reload does (92146a9) | 20, 2.2 MB | 432, 78 MB |
| **Ask which have changed, and wait for the answer** (7926eb5) | 10, 9 kB | 18, 15 kB |

The first also made the server fetch its own files again. It remains for when the question takes over
2 s, as on a network file system that hangs, so that a repair is never held up.

## Beside a server that restarts

A start used to rebuild the mounts, which a running job stands on. In a crash loop that happens every
few seconds. So a start beside a job keeps them, and kills the job only if the folders have changed.

## A command that spins

Threads take turns at system calls, so `while :; do :; done` freezes the share, and no signal reaches
it. For the server, only the operator may decide that. A command has nothing to lose that is worth every
client's wait, so after 10 s the primary logs [that process's death](logged-deaths.md).
