# How does the group get past an entry that kills every runtime?

**Problem.** In 0.2.0, one request that made a server map 70,000 pages kept all three replicas down for
good. The entry was in the log, so each replay died again, and so did `restart --force` and
`export --state`. An OOM kill, a refused `fork` and a fault in the runtime take the same path. Counting
resources makes this rare, but no count covers every cause.

## Options

| Option | Why not |
|---|---|
| Skip the entry, or drop the guilty connection's bytes | An entry holds every client's input, and TCP has acknowledged it. The cause may be a timer, or an earlier request |
| Let the runtime outlive a killed carrier, and log the death afterwards | The carrier dies at another instruction on each replica, perhaps holding the heap's lock. It is no help for a fault in the runtime |
| Reuse `Abandon` | It ends the whole server, needs a primary with a running copy, and races the runtime for its count of calls |
| Go back to the checkpoint's files | It loses acknowledged writes. It is kept as the operator's last resort |
| **A `Kill` that reaches back to a point after the last output** | Chosen. The others were rejected on paper, and not built |

## The decision

- **Where.** A point is an entry and a count of calls and returns, which the runtime leaves in shared
  memory at the cost of three stores. So what the process did earlier in that entry stays.
- **Safety is one comparison.** The point lies after the last digest on which output may have left.
  The leader knows that without a server: from the logged digests, the gateways' stamps and the claims
  in its votes, by the same rule as the output gate. It stops its own copy before it proposes, and a
  later primary releases nothing before the end of the log it inherits. Claims between the point and the
  `Kill` are then void. They also stood for earlier output, so the `Kill`'s entry logs those digests.
- **No race with the runtime.** A `Kill` travels with each `Run` that it concerns. A replica that learns of
  it late starts again, even if its runtime had not got there. That can cost a restore, and needs no proof.
- **Learning of it in time.** Reading the whole log before every start would double each recovery's
  reads. So a replica reads ahead only after a death, and all cut a checkpoint just after a `Kill`. A
  power loss within that moment costs one more death.
- **Evidence.** Two replicas, each with two lives that got no further. A replica that gets past vetoes it,
  and the others copy its checkpoint, which they formerly did only when far behind.
- **Questions to the host** get new numbers after a `Kill`. The log may hold answers to what the server
  asked when it lived on, and the same number could now stand for another file.

## What the simulator changed

| Seen | Change |
|---|---|
| 2 of 600 seeds: a runtime killed while idle never "got past", since a stalled group logs nothing, and `restart --force` was ignored | A death with no entry to run is passed on catching up |
| Two replicas that could not restore took turns at copying, so they were never witnesses at once | A copy no longer resets the count |
| 2 of 6,000: an unrelated kill was a witness's last death, and the whole server died for it | Two deaths must blame the same process, or there must be three |
| 1 of 6,000: after the whole server was killed, slow replicas cut only once it had grown again, and never managed a checkpoint | The cut is made exactly at the `Kill`, even in a replay, once |
| Seeds 22687 and 27961: the leader had lost its checkpoint. The peer with state kept dying, so it cut none to copy, and only a leader with state can log a `Kill` | The leader hands over to that peer. A copy from before the leader's log begins no longer counts as hope |
| Seed 24082: the primary's server alone crashed while both backups were stuck, and its word was taken | It replays, and accepts the exit only if that comes again |
| Seed 26525: two replicas copied the checkpoint after a `Kill` of the whole server, and kept their counts of deadly cuts. When cuts turned deadly again, that `Kill` seemed to have been no cure, so none followed and the log grew for ever | Copying a later checkpoint resets that count |
| Seeds 34851, 75094 and 76033: most lives died of one process before the last output, and the lucky ones of another after it. Only the first was killed | The `Kill` that awaits a lucky life names the process of the furthest death. My first fix wanted two replicas to agree on it, but in 75094 only one ever got there |
| Seed 52743: one witness's runtime was killed twice by accident, which blames no process, and the whole server died although the other witness named one | A process that any witness blames is tried first |
| Seed 38437: requests killed runtimes while checkpoints were being written. Each such death also counted as a deadly cut, and an earlier `Kill` for a request passed for that of the largest process, so the whole server died | The count is taken back if the replay, which makes no cut, gets no further. Only a `Kill` of the largest process counts as that step |
| Seed 23180: to skip ahead, both backups copied the checkpoint of a primary that had just begun a replay. It was older than their logs, so they lost their state. Every cut killed the primary, which had no second witness, and the group served unprotected for good | A replica skips ahead only to a peer that has run further, not one that has merely been given more. And the primary's word is enough if both peers need its next checkpoint |

Any change to a core or to the simulator steers such a seed away from its fault. With the fixes up to 52743, none of seeds 1 to 100,000 failed. After the fix for the cluster test below and
a change to the SYN-ACK timer, seeds 1 to 40000 were run again, and none failed.

Seeds 38437 and 23180 were confirmed on 43825e1, where 23180 also passes with its second change alone. One waiting peer is
not a witness: the third replica may be able to cut, or may come back. Nor is a peer that only wants to
skip ahead. Not counting any death within an entry as a cut's would have been simpler, but pages are copied
as entries run, so that is just when a real cut runs out of memory.

Seeds 13228 and 61579 on d8ee1f6 were the test's fault. After a power loss one replica served, and two died in every
restore. The group killed the largest process, which was no cure, and then the whole server, as it should.
The test allows for that, but looked only once every machine was back, and one gateway stayed down for over
2 s. It now also looks meanwhile, and accepts resets once such a `Kill` has been logged. Both seeds
pass on that commit with this change alone. At first the seed ended at that `Kill`, and both passed with a
planted bug that never kills the whole server. Now the group must recover, and that bug fails both.

A cluster test found a relative, once. All three runtimes were killed from outside, two then could not map
memory in a replay, and the third's first death counted as agreement since it blamed the same process. Its
last words must now be the same too.

The replay after a lone exit has a price: it gives up the only running copy, at an entry that two others
could not reach. Accepting the exit instead resets every connection for what may be one machine's fault.
So the exit is still accepted where a peer dies in restores, since this copy might not come back either.
So it is where the peers only need rebuilding: they may have diverged, and then a replay would too.

Seed 12451 on d8ee1f6 found a third such case. One backup was stuck, the other had diverged, and
`restart --force` settled for the primary's diverged copy. A second restart stopped the server before that
copy had a checkpoint. The replay to confirm the exit met the overruled digest in the log and diverged
again, which undid the operator's command each time. An overruled copy now replays an exit only from a
checkpoint at or after the overrule; until then its word stands. That puts at risk only connections opened since
the overrule, which reset all others. Excusing requested stops alone would have left the same stall after
a crash. With this change alone, the seed runs as before up to that exit, and then passes.

Two more came from thinking through a server that grows slowly. Each replay dies at a slightly different
entry. My first rule wanted a repeated death after the last output. But a life that gets that far serves
clients, moves the last output on and sets a new record, so the rule would never fire. The `Kill` is now
logged ahead of that lucky life. And a replay held up to 128 MiB of waiting entries, so it had less memory
than the run that it had to match; after a death it holds 2 MiB.

I also expected that killing one process at a time always ends. A parent that replaces each victim
lets output leave in between, so each death looked like a first one. Eight in quick succession now end the
server.

## With a real OOM killer

```sh
CORES=8 tests/old_kernel/real-kernel sh -c 'mountpoint -q /sys/fs/cgroup || mount -t cgroup2 none /sys/fs/cgroup
  UNDERSTUDY_CGROUP=/sys/fs/cgroup python3 -m pytest tests/cluster/test_deaths_cgroups.py'
```

On Debian's 6.1, each replica had 200 MiB, and Redis was asked for 400 MiB at once. The kernel killed
carriers and never a replica, one `Kill` was logged, and the acknowledged count was there afterwards. One
replica died again before the point, and copied a checkpoint. In steps of 2 MiB, the primary killed
Redis before any machine ran out, so a creeping OOM has reached this mechanism only in the simulator.

## What it cannot do

If no replica can reach the last output, there is no right answer to give. The simulator shows how
close a creeping OOM is to that. About one seed in 30 draws a limit anew for each life. In
`simulate 1 15000`, three of those were still waiting for luck after 100 s, and took a forced restart. When
each of several deadly clients drew its own limit, it was six in 5,000 seeds. Memory held in
reserve and freed for a replay would widen the margin, at a cost to every group; it was not built.

Seed 78585 on d8ee1f6 was this stall too, and the fault was the test's. A gateway was down when the clients
were poisoned, so the group looked recovered and the deaths began during the wait for checkpoints, which
accepted no stall. One lucky life released entry 126, and later lives died in 122 or before. That wait now
accepts the stall on the same proof as the wait for recovery: no replay runs the last entry released,
`status` says so, and a forced restart serves again. Checkpoints must then be written after all.
Its limit is unchanged. With that change alone, the
seed runs as before for its 97 s, and then passes. The wait for connections to finish has no such exception yet.

A checkpoint that no replica can restore is the same case. The log after it is input, which only the
server's memory can turn into files. The group used to act earlier: while one copy still ran, it killed
the largest process. [That killed healthy servers](bugs/crowded-backups-got-the-server-killed.md), and is gone.
