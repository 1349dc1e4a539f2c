# Rare seeds that cost time
Status: open

**Found by** the simulator, among about 30,000 plain seeds of 52a983dc. None has been shown on real processes, and none loses or changes a byte.
The causes are read from the traces, and no fix was tried.

| Seed | How it shows | What the trace suggests | Expected failure |
|---|---|---|---|
| 55507 | One backup copies a checkpoint from the other every 2 s, for good. The primary keeps its role | After each copy the source finds its memory in doubt with no third copy to ask, and replays. The copy is then thrown away too. Links carry only 1 MiB/s. It is probably kin to [the doubt that never ends](doubt-that-never-ends.md) | None |
| 11759, and 10588 under 0.7.0 | With no client and no fault, the group writes checkpoints for 90 s and never rests | Both seeds have slow cuts, of 200 to 320 ms, and follow a rebuild. In the second, the backups' checkpoints never become agreed | `simulation_restless_group` |
| 14330 | A crash beside a lagging backup misses 1.5 s, with no strain | The new primary waits 390 ms for the laggard before it lets it skip its backlog, and serves after 680 ms. Some clients have still made no progress 800 ms later | `simulation_late_beside_a_laggard` |
| 15708 | The right edge of a client's TCP window moves back | Two whole replicas kept dying in one entry, so the group killed the process at that entry. The new primary then offered less room than the old one had. TCP allows for that | None |

These seeds still fail at dc86395c, but later changes to the cores have moved them. So two of the faults now have a theme. `slow-cuts` shows its fault in 43 of 600 seeds, with no rebuild.
`laggard` does in 20 of 600. It needs busy clients, who may send more than the laggard's path carries: with the usual ones, none of 600 failed.

The other two have no test. Seed 15708 needs a lost disk, the operator's trust and a kill, in that order, and I did not try a theme for it.
For 55507 I gave its narrow links and slow cuts to 600 seeds of the usual faults, and to 500 of `chance`, and similar ones to 400 of `secret`. None copied for good. In one of `chance`, the server was not started again within 90 s, which I did not trace.

## More seeds of 0.7.0

A later run of plain seeds, on the code of 0.7.0 (ac719d16), failed in eight more. A seed plays out differently once the cores change, so use that commit to trace one. None has a test of its own.

| Seeds | How they show | What is known |
|---|---|---|
| 220100, 222343, 223671, 240370 and 242876 | A fault misses 1.5 s | Their traces have not been read |
| 201432 | The server is not started again within 90 s after all its copies have died | The runtimes die before the last output, which is [the documented stall](../../docs/recovery.md#when-no-replica-can-replay-its-log) |
| 243881 | The same, after all three have diverged | The log holds a change of runtime that no replica gets past, so `Primary::can_overrule` never holds, and `restart --force` is refused |
| 225311 | A log reaches ten times `log_size` | It looks like [the log that was kept for a dead replica](log-was-kept-for-a-dead-replica.md), which is fixed. The seed itself has not been traced |

On real processes, the server ran again in all 19 episodes that killed two or three of its copies. The cases of seeds 201432 and 243881 were not tried there.
