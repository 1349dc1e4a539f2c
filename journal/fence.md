# Fencing an old primary

**Problem.** A primary can be frozen after it has checked that it leads and before it sends. When it
wakes, its packets reach clients that have moved on to its successor. Their bytes would be right,
since both ran the same log, but its timestamps, windows and resets would be stale.

## Options

None but the last was built. The others fail on paper or in `models/lease.pml`.

| Option | Why not |
|---|---|
| The primary checks a lease of its own | The freeze falls between the check and the send. |
| Gateways drop epochs below the highest that they have seen | A gateway that is cut off together with the old primary never sees a higher one. |
| The same, and a new primary waits for every gateway | One dead gateway then blocks every failover. |
| **The same, and gateways forward only under a lease** | A new primary waits for each gateway's acknowledgment, or for its lease to end. |

With every gateway up, the fence costs one round trip to them, which overlaps the new primary's first
commit. With one down it costs what is left of that gateway's lease.

## The lease's length

At first it was 600 ms for every gateway, renewed every 150, to outlast a round trip to a backup 200 ms away. So a
crash that took a gateway along paused clients for 586 to 690 ms, even if that gateway had no clients. On three
machines every crash is of that kind. We had dropped a term that follows the distance, because a replica that restarts
must assume the longest. That was a wrong reason: it matters only in the 640 ms after that restart.

| Option | Verdict |
|---|---|
| A short term for all | Not built. Idle groups would renew 17 times a second, a far backup could not grant in time, and a standby's death would still cost 190 ms |
| The primary logs which gateways have clients | Not built. The old primary can send through any gateway that holds a lease, logged or not |
| **Each report names its own term:** zero with nothing to pass, else 180 ms plus two round trips | Chosen. The grant overlaps the commit of the client's first packet |

| The primary dies with (`bench/table crash-standby crash-active`, mean load) | Before | After |
|---|---|---|
| A standby gateway | 648 ms | 69 to 79 |
| The active gateway | 586 ms | 221 to 291, on a busy machine |

The new primary serves after 140 to 172 ms in the second case. We took the rest for the clients' own least timeout of 200 ms, for
packets that died with the gateway, and [wrongly](#a-shorter-term) thought that a shorter term would gain nothing. Our first measurement gave 287 to 395 ms:
the benchmark moved the route only after the lab had killed the processes. `lab route --standby` moves it at once.

Three things had to change with it.

- **A short lease lapses on a busy machine.** Dropped output would cost a 200 ms timeout each time. So output now waits for
  the renewal, also what the writing threads held, and the term grows while grants are late.
- **Without a lease a gateway must still witness, refuse and give up as before.** Those now follow *contact*: two
  answers within 600 ms. No safety argument rests on its length.
- **The new primary went on sending to the dead gateway** until it had been silent for 400 ms. Now another stands in
  as soon as a lease has run out unrenewed.

## A shorter term

Captures on the client showed who waits longest: an uploader whose 60 KB died with the gateway. Its timer fires after 228 to 244 ms, and
slow start then takes four or five round trips. Those took 5 to 30 ms each, since the new primary was still working off what had piled up in 180 ms.
Twelve crashes for each term, in turns, on eight busy cores:

| Term | Serves after | The longest pause: least, median, worst | Under 250 ms |
|---|---|---|---|
| 180 ms | 134-195 | 216, 286, 431 | 3 |
| **120 ms** | 88-118 | 213, 236, 366 | 10 |
| 90 ms | 69-102 | 216, 252, 429 | 6 |

So 120 ms is short enough, and the median is now at the client's own timer. The stray long ones have another cause. In the one that we captured, the client sent nothing for 330 ms
with its window open, which points to its BBR's pacing.

A gateway that has already served this primary still gets 200 ms before others stand in for it, since they may have no path to its clients.

## What we got wrong

Each detail below has a broken variant in the model, which spin must catch. A lease counts from the
asking and not from the grant. It takes two grants. A vote carries the voter's grants. A restarted
replica assumes that it has just granted the longest. A short term does not cancel a longer one. Replicas allow a sixteenth for drift.

The one that we had really missed: a gateway could acknowledge a *candidate's* epoch, restart, and
get a new lease on the old one. See [the simulator's findings](simulator.md).
