# What "protected" means

## The problem

`status` said "protected" when all three replicas were ready. Model testers showed five states in which it said so and one crash ended the service: two replicas on one machine,
one gateway left, a host without the server's program, a path between the backups that dropped large packets, and full disks. `drain` and `roll` each had a test of their own,
and only `roll` looked at gateways.

## The choice

"Protected" now means that any one machine can die. The causes fall into two kinds, which are judged in two places.

| Kind | Judged by | Why there |
|---|---|---|
| A replica would fail once it was needed: its disk, its host's files, its path | That replica, as part of `ready` | `/ready`, the metrics, the alerts and `drain` then agree with no further code |
| Too much rests on one machine | `cli/spare.cc`, for `status`, `drain` and `roll` | Only a command sees the gateways and the replicas together |

The first kind is added in the replica's process, and not in its core. The core's readiness is computed on every turn, to decide whether the group may rest, and these checks ask the kernel.

`roll` used to wait for "protected" afterwards. With a gateway down elsewhere it would now have waited half an hour for nothing, so it accepts a group whose only trouble is such a weak point, and says so.

### One gateway, or one host

Taken literally, a group with a single gateway is never protected. That is the lab's default, the manual allows it, and scripts rely on the exit code of 0. We considered a fifth state, which
would have broken every script that compares the state with "protected". So the state stays, and the first line names the exception. The same holds for replicas that are all on loopback addresses.
In both cases the file itself says that nothing more was meant. Two gateways on one machine get no such allowance, since whoever configures two expects redundancy.

### What is one machine

| Option | Fault |
|---|---|
| The same address in the file | Misses a host with two addresses |
| The same boot id | Every lab shares one, and so may virtual machines that were resumed from one snapshot |
| Boot id and network namespace | Tells a lab's machines apart, but not those virtual machines |
| **The same address, or a replica says that the other's address is its own** | Misses containers on one host, and two gateways on a host with two addresses and no replica |

`bind` would answer that question wrongly under `ip_nonlocal_bind`, which hosts with keepalived often set. So the replica connects a UDP socket, which sends nothing, and looks at the source address that Linux chose.

### A narrow path

A new message between the backups would have needed a protocol version, and would have left a group in mid-upgrade unchecked. Links already have padding, which the receiver discards, and the
sender's kernel knows how much has been acknowledged. So the sender alone can tell.

Only the backups try their link. Padding on the primary's links would put a lost packet ahead of commits, and those links carry large packets as soon as a client sends any. A narrow path
from an idle primary to one backup therefore still goes unnoticed.

### A host that cannot start the server

A look for the program cannot find a missing library or configuration file. Only a start can. So a primary also hands over after four starts that never listened, which takes under two seconds.
To keep a fault that all hosts share from moving the role for ever, each replica tells its peers that it has had its turn, until the server listens anywhere. A timer was the first idea. It would have
moved the role every minute beside a bad configuration, and still have left the group down for that minute after a repair.
