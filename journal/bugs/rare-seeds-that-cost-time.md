# Four rare seeds that cost time
Status: open

**Found by** the simulator, among about 30,000 plain seeds of 52a983dc. None has been shown on real processes, and none loses or changes a byte.
The causes are read from the traces, and no fix was tried.

| Seed | How it shows | What the trace suggests | Expected failure |
|---|---|---|---|
| 55507 | One backup copies a checkpoint from the other every 2 s, for good. The primary keeps its role | After each copy the source finds its memory in doubt with no third copy to ask, and replays. The copy is then thrown away too. Links carry only 1 MiB/s. It is probably kin to [the doubt that never ends](doubt-that-never-ends.md) | `simulation_endless_copies` |
| 11759, and 10588 under 0.7.0 | With no client and no fault, the group writes checkpoints for 90 s and never rests | Both seeds have slow cuts, of 200 to 320 ms, and follow a rebuild. In the second, the backups' checkpoints never become agreed | `simulation_restless_group` |
| 14330 | A crash beside a lagging backup misses 1.5 s, with no strain | The new primary waits 390 ms for the laggard before it lets it skip its backlog, and serves after 680 ms. Some clients have still made no progress 800 ms later | `simulation_late_beside_a_laggard` |
| 15708 | The right edge of a client's TCP window moves back | Two whole replicas kept dying in one entry, so the group killed the process at that entry. The new primary then offered less room than the old one had. TCP allows for that | `simulation_window_after_a_kill` |

Each test runs its one seed, so a change to the cores may make it pass without a fix.
