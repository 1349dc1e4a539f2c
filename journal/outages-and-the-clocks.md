# Outages and the server's clocks

This is the design of 0.6.0. It still holds for monotonic time, but the time of day is now [held only for NFS](true-dates.md).

**Problem.** Only monotonic time stood in an outage. Ganesha, Samba and Redis time their clients by the time of day, so a power loss of 65 s
[gave an NFS lock to a rival](bugs/outage-parts-the-servers-clocks.md). And since monotonic time never made an outage up, memcached's idea of the date was wrong for good.

No clock suits everyone. One that hides an outage is late afterwards. It can become right only by gaining, and whatever it gains, it takes from the leases that are running then.

## Options

All but the last two lost on paper.

| The time of day | Against |
|---|---|
| Leaps | Leases end before their holders can renew them |
| Stands, and stays late | Outages add up, until Kerberos fails |
| Stands, and then runs twice as fast. This was our first plan | A client that renews at two thirds of its lease loses it, as does an MQTT client that pings once in each keep-alive. A Redis lock of 5 s goes to another after 2.5 |
| Stands, and leaps once everyone has been heard | The renewed leases end at the leap |
| Stands, and then runs a tenth fast, as NTP may slew a clock | Built first. A Redis lock of 20 s [went to a rival after 18.2](bugs/catching-up-bent-the-clock-for-everyone.md), and its clients allow for a drift of 1% |
| **Stands, and then runs 1% fast** | Chosen. That lock lasts 19.8 s. A minute takes 100 to make up, and absolute expiry dates are late meanwhile |

Any rate makes dates late, and only this one gives no lock two holders. A tenth above some lag and 1% below would end the worst lateness sooner, but bring the two holders back after just the longer outages.
An operator who needs the date more has `restart --set-clock`.

## What clients have seen

The hold has two parts. Once data has passed, leases may rest on the late clock, so that part shrinks only at 1%, and outlives the server and a power loss.
The rest shortens no lease if it is dropped. It goes at once when nobody is left to wait for.

- **The first second** is not held. Otherwise every failover would make dates late, and frequent ones would add up.
- **With no connection** nothing is held. Asking only for a listener made dates late after every planned stop. A client that dials for each renewal is expected for twice its last interval. That is forgotten if all replicas restart.
- **While the server computes** nothing is held. A server that runs one long query after another would lose minutes with no fault. We cannot tell that from three frozen copies of the server.
- **While clients are silent,** the time of day runs half as fast again. One leap, our first version, ended an idle `pg_receivewal`, which speaks only when asked.
  Striding both clocks from timer to timer would be exact, but monotonic time is promised to leave the outage out.
- **Beyond 270 s** nothing more is held, for Kerberos's sake. [That was a bug](bugs/long-outage-ends-leases.md). After six minutes the usual leases have ended anyway, so all that is unseen is dropped.

Monotonic time need not catch up for any lease. It does for memcached, which takes the date from it.

## Clients that have backed off

If the outage lost a client's segment, its next try comes after up to as long again. [Nothing safe makes it resend sooner](client-timers.md).

| Option | Result |
|---|---|
| Slow the clocks after every outage, for as long again | Not built. Most outages lose nothing, since the gateway holds the packets |
| Until every connection has sent | Not built. Idle ones never do |
| Stop the clocks for those that must resend | Not built. Any request that sleeps would hang for up to two minutes |
| **Slow them to a twentieth for those** | Chosen. The answer to a probe bears the client's next sequence number, and so shows whether we lack something |

The first version still showed the server 11 s of a 17 s outage. We had assumed that every connection is probed after a stall, but only those with something to send were.

A model tester then beat the second in five ways, which are fixed: a failover forgot the wait, a second outage began its count afresh, only the returning gateway's clients were probed,
the probes gave up before the clients' route was back, and a spare gateway that no client reached let the clocks run. [Some waits still count](bugs/some-waits-still-count-against-clients.md).

## Leaps that we overlooked

A late clock is safe only if it never leaps. The same tester took a Redis lock of 20 s after an outage, and a rival got it within a second, once the server had restarted or a replica of 0.5.0 had taken over.
So a plain `restart` keeps what clients have seen, and no hold begins until the group has left the runtime of 0.5.0.

Nor may it leak. Dated by it, [files were missed by backups](bugs/late-clock-dated-files.md), and [commands slept for ever](bugs/command-sleeps-through-an-outage.md).

## What a successor needs

The lag is the machines' time less the last entry's, and that entry says how much of it clients have seen.
The primary's `Condition` adds the rest. Its monotonic reading [covers the time since the last entry](bugs/resting-groups-replies-came-late.md).
It also says how long the outage has lasted, and how much longer clients are awaited. The clocks' proper difference says what monotonic time owes.
If all three replicas restart, that last debt is forgotten.

The runtime used to infer an outage from the two clocks' parting, to [check the host's files](bugs/key-revoked-in-an-outage-logged-in.md). An entry now says so.
