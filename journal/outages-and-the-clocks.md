# Outages and the server's clocks

**Problem.** Only monotonic time stood in an outage. Ganesha, Samba and Redis time their clients by the time of day, so a power loss of 65 s
[gave an NFS lock to a rival](bugs/outage-parts-the-servers-clocks.md). And since monotonic time never made an outage up, memcached's idea of the date was wrong for good.

No clock suits everyone. One that hides an outage is late afterwards. It can become right only by gaining, and whatever it gains, it takes from the leases that are running then.

## Options

All but the chosen one lost on paper.

| The time of day | Against |
|---|---|
| Leaps | Leases end before their holders can renew them |
| Stands, and stays late | Outages add up, until Kerberos fails |
| Stands, and then runs twice as fast. This was our first plan | A client that renews at two thirds of its lease loses it, as does an MQTT client that pings once in each keep-alive. A Redis lock of 5 s goes to another after 2.5 |
| Stands, and leaps once everyone has been heard | The renewed leases end at the leap |
| **Stands, and then runs a tenth fast** | Chosen. Linux lets NTP slew a clock as much. A minute takes ten to make up, and absolute expiry dates are late meanwhile |

## Where it does not stand

Running fast is itself a small wrong, so the time of day is held only where that can save a session.

- **The first second.** Otherwise every failover would shorten locks, and frequent ones would add up. Monotonic time makes up that second by itself, at a thirtieth of what it owes each second.
- **With neither a connection nor a port.** We first asked for a connection. A client that dialled for each renewal then lost its lock, and a power loss between two connections leapt over an earlier hold.
- **While the server computes.** A server that runs one long query after another would lose minutes with no fault. We cannot tell that from three frozen copies of the server.
- **The last 5 s, while no data has passed.** Those are made up a second at a time, which shortens no lease that was given since. One leap, our first version, ended an idle `pg_receivewal`, which speaks only when asked.
- **Beyond 270 s,** for Kerberos's sake. [That is still a bug](bugs/long-outage-ends-leases.md).

## Clients that have backed off

If the outage lost a client's segment, its next try comes after up to as long again. [Nothing safe makes it resend sooner](client-timers.md).

| Option | Result |
|---|---|
| Slow the clocks after every outage, for as long again | Not built. Most outages lose nothing, since the gateway holds the packets |
| Until every connection has sent | Not built. Idle ones never do |
| Stop the clocks for those that must resend | Not built. Any request that sleeps would hang for up to two minutes |
| **Slow them to a twentieth for those** | Chosen. The answer to a probe bears the client's next sequence number, and so shows whether we lack something |

The first version still showed the server 11 s of a 17 s outage. We had assumed that every connection is probed after a stall, but only those with something to send were.

A model tester then beat the second in five ways. Four are fixed: a failover forgot the wait, a second outage began its count afresh, only the returning gateway's clients were probed,
and the probes gave up before the clients' route was back. [The fifth is open](bugs/some-waits-still-count-against-clients.md).

## Leaps that we overlooked

A late clock is safe only if it never leaps. The same tester took a Redis lock of 20 s after an outage, and a rival got it within a second, once the server had restarted or a replica of 0.5.0 had taken over.
So a hold now outlives the server, and none begins beside such a replica.

Nor may it stand quite still for commands. Two edits by `exec` got one time, so `rsync` missed the second. Each command that starts in an outage now moves the time of day on by a second.

## What a successor needs

The lag is the machines' time less the last entry's, so no stored format changes, and a 0.5.0 runtime gets all of this from new replicas.
The primary's `Condition` adds the rest. Its monotonic reading [covers the time since the last entry](bugs/resting-groups-replies-came-late.md).
What it holds tells an old lag from a new outage. It also says how long the outage has lasted, and how much longer resends are awaited. The clocks' proper difference says what monotonic time owes.
If all three replicas restart, that last debt is forgotten. It is at most a second for each recent outage that clients waited through.

The runtime used to infer an outage from the two clocks' parting, to [check the host's files](bugs/key-revoked-in-an-outage-logged-in.md). An entry now says so.
