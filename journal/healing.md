# Who replaces a dead machine?

## The problem

The target fleet loses a machine about once a day, with nobody watching. Up to now a group stayed at two copies until a person edited a file and reloaded every node.
An earlier trial counted 26 reloads for one machine of nine, and estimated that a repair after eight hours stalls one group a year, against one in 45 years after ten minutes.
[Seats](seats.md) had made a change of members safe. Something still had to choose the machine, start a replica there, and clear up afterwards.

## Who decides

| Option | Verdict |
|---|---|
| A controller, with a store of its own | Not built. It is one more replicated service to run, and seats already give the safety that it would. |
| The primary replica | The plan. It would have needed the list of machines, calls that block, and new messages, in the process that must answer within a millisecond. |
| **The service on the primary's machine** | Chosen. The replica only counts how long a peer has been missing, and checks that again when it is asked to move the seat. The core and the link protocol are unchanged. |

The cost is that a group does not heal while its primary's service is down. `status` says so, and systemd restarts it.

A repair stores nothing. If the primary changes halfway, the next one's machine asks again, and a machine that has a newcomer waiting offers that same one.

## Which machine

The plan was to take the first willing machine in an order hashed from the group's name. `tests/machine/year_test.cc` runs the real policy through a year of 1,024 groups on 1,000 machines.
Each day one machine dies and five reboot. A rack of 20 dies once, and a zone is away once for about 20 minutes. A disk has room for eight replicas, and the mean is 3.1. Each row is one seed.

| Policy | Seats lost | Moves | Offers asked | Longest wait | Most on a machine at the end |
|---|---|---|---|---|---|
| The first that is willing | 1,191 | 1,191 | 21,000 | 12 min | 8, which is full |
| The emptier of 2 | 1,216 | 1,216 | 41,000 | 11 min | 8 |
| **The emptiest of 8** | 1,209 | 1,209 | 164,000 | 10 min | 5 |
| The emptiest of 32 | 1,197 | 1,197 | 627,000 | 10 min | 4 |
| Of 8, and a machine offers as soon as it is up | 1,191 | 1,486 | 154,000 | 22 min | 5 |

I had expected two choices to be enough, as they are for balls and bins. They were not, and I did not find out why. Nearly all the offers are asked of the lost zone, while it is away.

The last row is why a machine must have been up for `replace_after`. Without that, the first machines of a zone to return were given 295 seats whose holders were minutes behind them, and each is a copy of 2 TB.
Uptime alone misses a zone that was only cut off, so the count also begins again when a machine has heard no other zone for 5 s.

A machine that is busy with a copy is passed over, though it may be the emptiest. A group with two copies should not wait an hour for a neater fleet, and `balance` can follow.

The simulation models replicas, copies and calls. It does not run the ledger, the deletion of old replicas or the gateways. Only the labs do.

## How anyone finds a group

| Option | Verdict |
|---|---|
| A port that follows from the group's name or place in the file | Names collide, and places shift when a group is removed. |
| Each machine keeps a directory of all groups, by gossip | Not built. It is a second copy of the seats that can be stale, with a thousand entries on each of a thousand machines. |
| Write each move into every node's file | Unsafe. An edit moves a seat, so a late write would move it back. For the same reason a replica's own list of places is never brought up to date. |
| **Ask all machines at once** | Chosen. Each repeats what its own replicas say. A gateway asks only when it starts or has lost a group. |

## The applied file

`apply` needs a majority of the machines of the *new* file. With the old file's, a fleet that had healed past the death of half its machines could never have taken them out.
The majority guards only against a lost edit. No answer to a client depends on it, but for the founding below. [A later entry](fleet-identity.md) gives fleets and groups ids.

The file lives beside the state folders, and not in `/etc`. An operator's typo there would otherwise keep every replica of that machine from starting.

## Gateways

A listed gateway that is gone makes a crashed replica wait for both its peers. Retiring it by a new applied file would have made one group's view the whole fleet's.
Instead the primary leaves it out, exactly as after an edit of its file, and the backups follow the set that it stores. That needed no new message or stored field.

[An earlier page](bugs/restart-with-a-gateway-down-stalls.md) rejected this, since it moves the stall: a retired gateway that returns just as the other one dies carries nothing until all three disks know of it.
That still holds. But it now takes ten minutes of silence first, and the stall that it removes would last until a person came.

## What has been run

These were on a busy machine, with four cores for each lab. [Later runs](healing-on-separate-machines.md) had 32 groups, 1,000 machines' services, and separate machines.

| Run | Result |
|---|---|
| `test_every_machine_is_destroyed_and_no_connection_ends`: 4 groups of diod and 200 checked connections. All six machines are wiped in turn, and then both gateways restart | Passed twice, in about 50 s, with no connection lost and no pause of 1.5 s |
| The same with 32 groups and 1,600 connections | Stopped twice for lack of time, after four of the six machines. Each one's 16 to 19 replicas were replaced in 21 to 33 s. The load's verdict comes at the end, so there is none |
| A small group's repair, in a lab of five | A machine takes the next copy 2 to 3 s after the last. The seat moves within 0.3 s of that |
| `bench/many-machines 100`, with 100 groups that are not placed | `apply` takes 0.8 to 1.0 s, and `status` 0.3 s |

## What went wrong

A model tester found all but the first of these, within half an hour of the first build.

| Fault | Cause and cure |
|---|---|
| A newcomer that never started was never deleted, if it was to replace the primary | It looked for the primary at its own address. It now goes by what the other machines say. |
| **Clients got old files after a restore.** The three machines that had been given up booted, elected a leader, and a restarted gateway found them first | Groups were found by name, and the first leader won. The applied file now records each group's founding, and a search waits for a majority of the machines, one of which has that file. |
| That cure stopped the only copies for good, if the restore then failed on a typo | `init` now puts the founding back. If it is interrupted instead, the way back is an export. Raising the founding only after the import would close that too, and was not built. |
| `apply` took a new virtual address, or a new name for the only gateway, and the group went down | Both are refused. |
| A drained machine was replaced once both other replicas had restarted | They kept the mark only in memory. |
| After a replica had moved away and its host had rebooted, a backup job found the data folder empty, and succeeded | The cover was stopped with the replica. It now stays, and goes on showing the group's files. |

## What remains

- A group that lists its `replicas` cannot become a placed one, but by a restore.
- A holder that answers and never becomes ready, as on a full disk, is not replaced.
- `balance` counts replicas, and neither bytes nor primaries. It and `retire` move one at a time.
- Replicas do not take turns at `copy_rate`: each may have all of it for up to a second, until the service has seen the others.
- A placed replica's log cannot have a device of its own.
- A newcomer logs that the group does not list it, as an error, in the moment before it is seated.
- A cover or an export that runs on a machine of a given-up group goes by that machine, until it has heard of the later file.
