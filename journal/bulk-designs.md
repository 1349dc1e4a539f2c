# Two designs for bulk

**Problem.** An upload stopped at 400 MB/s, because one thread of the primary received, decrypted,
encrypted and sent every byte twice. A minimal skeleton of that path stopped at 600. Someone else had
to carry the payloads.

| Design | Who sends a payload to the backups |
|---|---|
| **Lanes through the primary** (kept) | The primary, on other threads ([lanes](lanes.md)) |
| Gateways send to all three | The gateway. The primary sends only a recipe. |

## The rival

It is commit 0eb9e9f, on top of the lanes, and the next commit removes it. A gateway copies each batch of
16 KiB or more to every backup whose link keeps up. A backup keeps those by gateway and serial. For a
large entry the primary sends literal pieces, and references into those batches. The backup waits up to
50 ms for a copy, assembles the entry and checks its hash. If it lacks a piece, it rejects the `Append`,
and the entry comes again in full. It is about 290 lines, and touches no core.

It passed the checked load in every run. On an overloaded machine, with a wait of 20 ms, backups lacked
a piece 11 and 13 times in two runs of a few seconds, and no reply was wrong. It was not tried with crashes.

## Measurements

Three runs of each, in turns, on an idle machine with 32 cores: commit 5fc8398, with and without the
rival. The command is `bench/table ROW --seconds N --warm-up 1 --no-bare --threads`.

| | Lanes | All three |
|---|---|---|
| **`upload-memory`**, 5 s, MB/s | **915-962** | 780-812 |
| Cores: gateway; primary; a backup | 2.2; 5.5-5.6; 2.6-2.7 | 4.2-4.3; 3.1; 2.6-2.7 |
| CPU of all nodes, s/GB | 12.9-13.4 | 15.1-15.2 |
| Busy: relay; primary's main thread; a backup's | 62-66%; 80-81%; 42-44% | 84-86%; 86-88%; 64-66% |
| Gateway's card, MB/s in; out | 968-1,017; 970-1,020 | 831-859; 2,414-2,492 |
| Primary's card | 925-972; 1,892-1,990 | 793-819; 46 |
| A backup's card | 922-971; 1 | 794-820; 1 |
| **`upload`** on the shared disk, 3 s, MB/s | **602-680** | 555-628 |
| Cores: gateway; primary; a backup | 1.4; 3.4-3.6; 1.6-1.8 | 3.0-3.2; 2.0-2.1; 1.9-2.0 |
| **`latency-hot`**, 8 s, p50; p99 in ms | 4.2-4.5; 9.2-9.7 | 3.9-4.1; 8.8-11.4 |
| Cores: gateway; primary; a backup | 1.6-1.7; 2.4-2.6; 1.4 | 2.2; 2.1-2.2; 1.5 |
| Cards out, MB/s: gateway; primary | 419; 578 | 733; 265 |
| **`latency`**, 4 s, p50; p99 in ms | 1.5-1.6; 2.7-3.3 | 1.5-1.6; 2.7-3.2 |
| Cores of all nodes | 2.9-3.0 | 2.9-3.1 |
| Cards out, MB/s: gateway; primary | 45; 62 | 78; 30 |

The rival moves two cores of encryption from the primary to the gateway, and saves none. It adds work to
the threads that are the limit: the primary's must find each payload in its entry, and a backup's must
copy the entry together. Its one gain in speed is about 0.3 ms of the hot load's median.

## Network cards

These follow from the bytes above, and were not measured. A card is taken to carry 118 MB/s each way at
1 Gbit/s, and 1,180 at 10. For an upload U and a download D, lanes make the primary send 2U + D and the
gateway U + D. The rival makes them send D and 3U + D.

| Limit on upload, MB/s | Lanes | All three |
|---|---|---|
| All cards 1 Gbit/s, one gateway | 57 | 39 |
| All cards 10 Gbit/s, one gateway | 570 | 390 |
| Replicas at 1 Gbit/s, and ample gateways | 57 | 117 |
| Replicas at 10 Gbit/s, and ample gateways | 570 | 1,170, if the threads could |

So 900 MB/s needs a primary with 25 Gbit/s. The hot load needs 10 Gbit/s either way, and the mean load
fits in 1.

Gateways that carry 128 groups at the mean load send 5.8 GB/s in all with lanes, and 10.0 with the rival:
five full cards of 10 Gbit/s against nine. Where each of three machines runs a replica and a gateway,
the rival saves the primary's card and loads a backup's.

## Choice

Lanes. They are faster, cost less CPU for each byte, and leave the cost with the group that causes it
instead of the gateways that all groups share. The rival also makes a commit depend on two more paths,
and needs a cache, a timer and a fallback. It would be worth another look where the primary's card is the
limit and gateways are plentiful.

## Wrong guess

The first pair of runs, before a link could use several connections, had the rival ahead: 986 MB/s against
949, one run each.
