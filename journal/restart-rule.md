# The restart rule

**Problem.** Raft loses committed entries if a replica forgets what it acknowledged or whom it voted
for. An empty disk announces itself, but one restored from a snapshot does not. So every restart has
to be treated as a possible loss, and the common case must still need no operator: one replica dead
for good, and another restarting.

The first rule was: a restarted replica votes or counts only once it has *reached* the highest
position reported by both peers, or by one peer and every gateway, none of which has restarted.
Gateways qualify because whatever a client saw passed through one, stamped with its position. The
rule was wrong in three ways.

## 1. Nobody recovers from a power loss

All three have restarted, so there are no witnesses, and no leader to catch anyone up.

Restarted peers now testify too, unless their log is empty or damaged. And a replica need not reach
the reported position: it takes it as a *floor*, and votes as if its log ended there. This assumes
that no more than one of the three disks is silently old.

## 2. The absent leader is still at work

`a` leads, and `b` has acknowledged entry 10. `b` restarts without it and cannot reach `a`. `c` and
the gateway both report 9, truthfully. Then `a`, which has a majority for 10 on the strength of the
old acknowledgment, sends its output. `b` and `c` elect a leader without 10. (`NO_FENCE` in
`models/restart.pml`.)

So the gateways must first fence `a` off with a higher epoch, and only what they report after that
counts.

## 3. Higher than what?

`c` wins epoch 5 with `b`'s vote and logs one entry, unknown to `a` and the gateway. `b` restarts and
forgets. `a` and `b` raise the epoch to the next one that they know to be free, and clients see their
entries. `c` returns. Its log ends in the highest epoch, so it wins, and overwrites them.
(`NEXT_EPOCH`: spin finds it in 19 steps.)

We weighed three repairs, on paper.

| Option | Verdict |
|---|---|
| A vote holds only while the voter's incarnation does | It deposes `c`, but its entry still bears epoch 5 and wins the next election. |
| A candidate leads only once a gateway or the third replica knows its epoch | It puts the gateway's round trip, and its health, into every election. And a gateway that restarts at the wrong moment has forgotten. |
| Jump far beyond any epoch that could be hidden | Ordinary elections are untouched. The epochs look odd. |

We jump, to the next multiple of a million, and call that a new *era*. The argument then moves up a
level: could an era be hidden? Two further rules say no.

- **Nobody counts in an era until it is vouched for**, by all three disks or by two and every
  gateway. Without this, a replica asks its peer for an era and crashes; the peer wins an election
  in it; and a later jump lands in the same era. (`NO_VOUCHING`: it takes two restarts, and spin
  visits 29 million states to find it.)
- **Gateways testify only to an era's second epoch**, which is named once two disks hold the era.
  Otherwise a gateway could report the era, restart, and get a lease from two replicas that have not
  heard of it. We found this one by reasoning; the model's reports are too fresh to show it.

## 4. A floor that the gateways cannot replace

While no gateway can be stamped, a command's reply waits for all three disks. So the gateways may not know of
it, and a floor that a lost disk takes from a peer is the only trace of that entry on that disk. The
gateways' word used to lower any floor, and a restart beside one peer replaced it
([the bug](bugs/two-bad-logs-went-on-once-they-had-seen-the-third.md)).

| Option | Verdict |
|---|---|
| Lower such a floor only with both peers present | Safe, but one wiped disk and then the leader's death would stall the group. The floor is often an uncommitted entry of the leader's. |
| Lower no floor that came from a peer | The same stall after any power loss. |
| Keep the log `incomplete` until it reaches the floor | No new flag. But it is then no witness after a power loss, and salvage relies on an incomplete log never having voted. |
| Store that the floor is *borrowed*, and lower it only to the end of a whole log | Chosen. Any whole log has such an entry, since all three had. |

The model then showed that three lost logs must not go on either, though all are present
(`ALL_PRESENT`, 0.2 million states). That needs `trust` now. It costs little: damage cuts a log short of
the gateways' stamp, unless they were cut off, and so the group waited anyway.

The model had no notion of a log that knows it is lost, nor of a replica that counts and opens an era for
its floor. With both (`LOST_LOGS`), spin finds the old rule's fault in 5.3 million states, and the new rule holds in
10 million. With faults at any time it had not finished at 16 million, so they begin after the first reply.

## What it costs

**Committed entries can be replaced.** The gateways vouch for what clients saw, which is less than
what was committed. The absent replica may have run more, so the log has to be able to say "what I
gave you is void". Random faults almost never got there: once in 7,800 seeds. With a fault made for
the purpose it happens in one seed in ten, and that at once found a permanent stall in the replica
([simulator.md](simulator.md)).

**A floor can name an entry that no longer exists.** A peer's last entry may be uncommitted, on its
disk alone, and then that disk is lost. We considered lowering a floor when the peer's position
falls, but that is just what a second lost disk looks like. So the gateways settle it, with a new
era. If they have restarted too, the operator must: 4 times in 6,000 seeds of the log's own fault
test, each of which loses several disks in turn. For the same reason peers report only what is
durable. An entry that was only in memory would leave such a floor after an ordinary crash.

**A healthy leader must not be deposed** by a replica that restarts and merely cannot reach it. So a
replica does not open an era, but asks its peer to, and a peer that hears a leader declines.

At first two replicas that had both restarted opened an era each, one after the other. Each now
picks its era as soon as it is stuck and only delays the asking, so one jump serves both.
