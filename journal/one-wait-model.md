# Is it safe to run an entry before it commits?

**Problem.** A request waited for two writes in turn: its entry's, then its digest's. If an entry runs
once two replicas hold it in memory, both share one write. But the rules for digests had all assumed
that whatever ran was committed. We modelled the change before building it.

**Answer.** The log needs no new rule. Within the bounds in [the manual](../tests/simulation/README.md#models),
an entry that has run is replaced only if some replica restarted after it was logged, so no election,
partition or deposed primary causes a rebuild. The digests needed four changes.

## How it is modelled

| Option | Verdict |
|---|---|
| One model of elections, restarts and digests | Not built. The halves alone had 1.4 and 17 million states. |
| A third model, with its own elections | Not built. It would be a third copy of the rules. |
| Extend both models, and let one assume what the other shows | Chosen |

`restart.pml` gained a log in memory ahead of the disk, witnesses that report only the disk, a loss of
all power, and followers that take entries while they do not count. `digests.pml` gained notes on
disk, checkpoints, logged digests that are not yet committed, and a log that loses its end. That log
loses more than the real one, since it has no floors. So a proof carries over, but a broken variant's
trace may be shorter than any real one.

## What had to change

1. **A claim is a run of digests** (`LATEST_ENTRY_ONLY`). Output leaves on entry 5, and a backup then
   reports 6. If 6 is lost its claim is void, and nothing stands for 5. So notes and votes hold the
   digest at the known commit and of every entry after it. Output can leave at any of them.
2. **A replica that goes back keeps its claims** (`RETRACT_IF_REPLACED`), for the same reason. It may
   still drop them when it differs from a committed digest.
3. **A new primary waits for its first commit before it opens** (`OPEN_EARLY`). Having run the log used
   to imply that. Otherwise it can log a digest that contradicts an inherited one, which no copy can
   then match. Its output needed that commit anyway.
4. **A claim names its entry by the chained checksum.** A leftover claim that is taken for another
   entry's blocks a primary while a gateway is missing, even if the server is deterministic.

| A claim binds if the entry at its index has | Result |
|---|---|
| An epoch no later than the claim's (`BY_CLAIM_EPOCH`) | Fails like the next. On paper also after one restart, when an older epoch's entry wins that place; spin did not reach that in 17 million states. |
| The same epoch (`BY_ENTRY_EPOCH`) | Fails after a power loss with one old disk: the same replica wins the same epoch again. It held with no old disk, or if claims wait for the epoch's first commit. |
| The same checksum | Exact, by construction |

Those two variants never forget a claim. In the product, a peer must have learned and stored it.

With an exact name, a backup need not wait for the epoch's first commit before it reports, and
`digests.pml` has no such wait. That saves a write at each failover. It must report only entries that
it has matched with the present leader's.

## An older gap

A lost disk and a new era can drop committed entries that no client saw, and with them the claims that
covered earlier output. The gateways' digest is then all that is left. Both replicas that open the era
must keep it as a claim (`STAMP_NOT_SHARED`), and the one that restarted must store it before it counts
(`STAMP_IN_MEMORY`). It matters only if copies differ and a gateway is missing later. The earlier
model took the log as sound, and could not see it.

The code at first only began that write as the replica counted. That orders it before later entries on
the same disk, but the third replica may drop its own entries sooner. So an era now waits for the
write. Only the latest stamp is kept: a replica cut off from its peers had kept one for every report.

## What the models do not show

- **Time.** They show that an election rebuilds nobody, and floors are as they were. By counting, a
  takeover after the election needs a round trip and one write, where it needed a round trip and two.
  That holds only if the leader does not keep its first write back for a long round trip.
- **Entries that reach back**, such as a Kill. They must take effect only once committed.
- **A truncation that has not reached the disk**, and an era opened for a floor that is out of reach.
- **Entries in memory, with new eras and either two entries or two restarts.** We stopped each search
  after two minutes and 27 million states, without a fault. Both finish with `WRITE_AT_ONCE`, or without eras.

## Wrong on the way

We first reported that `BY_CLAIM_EPOCH` fails with no restart. The model had let a deposed leader see a
claim from a later epoch. Without a restart it holds, as it must: no entry that ran is replaced.
