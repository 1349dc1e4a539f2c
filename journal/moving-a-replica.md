# Moving a replica

## The problem

The manual's way to move a replica was `prefill`, a stop, an edit, a reload of every node, and a start. In an earlier trial with nine groups that took 28 reloads, and left two voters for 2 s.
Nothing checked the new machine. [Seats](seats.md) made the change of members safe, and a command was still needed to put the steps in order.

## Who copies

| Option | For | Against |
|---|---|---|
| The command runs on the new machine, and copies as `prefill` does | No change to the replica | It needs the state folder's path and its owner's rights. It sees another host than the service does, so its look for the server can be wrong either way. The seat stays empty until someone starts the replica |
| A fourth member of the log, as a learner | No gap at all | The log, the leases and the restart rule all assume three |
| **The new replica is started first, waits without a seat, and copies when asked** | The command works from anywhere. The checks run in the very process that will serve. It takes the seat within a round trip | The new machine's file must be edited by hand first |

The waiting replica uses the fetcher that rebuilds it, and does not tell its core. Once it is seated, its first copy finds most blocks in place. That is also what a service for a whole
machine will need: it can start the replica, and then ask the same things.

If the old holder is dead, copying first would be wrong. An empty replica stores the log and counts at once, so a second crash during a copy of an hour would stall a group that seating would have kept alive.
The command then waits only for the source's first answer, which shows whether the copy fits.

`--dead` is needed only when there is no primary, since with one a move is safe whatever becomes of the old holder. It is refused if the old replica answers, which catches the plainest mistake, but not a cut.

## Commands with an old file

After a move, the operator's own file is the first to be out of date. `status` would have asked the displaced replica, and reported a sound group as degraded. So a survey compares the seats that the replicas
report with its file, asks again where they differ, and says that it did. It does not follow if the replica at the file's address is the seat's holder, since that address may be a tunnel, nor if the
replicas are in another order or of different groups, since following would hide that mistake.

Having every command ask first would have cost each a round of calls, and a second whenever a node is down. Those that make no survey still need a current file.

`status` used to advise `trust` when a reload would have done. It now withholds that advice while any file differs.
