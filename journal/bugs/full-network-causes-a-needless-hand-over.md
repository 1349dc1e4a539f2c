# A load that overflows the network now and then causes a needless hand-over

Status: open

**Found by** the test of [the fix that gets round bad paths](bad-link-to-a-gateway-pauses-clients.md), which caused it. That bug was worse: it paused clients for as long as it lasted.

**How it shows.** Every network card is filled and drops packets. With six labs side by side, the primary handed over in 2 of 73 runs, though no path was better. No connection was lost.

**Cause.** After several losses in a row the primary's link to the gateway stands still. Its rate is then near zero, so a backup wins any race.

**Tried.** Giving such a link 0.35 s more showed no hand-over in 95 runs, but failed 3 of 2,000 simulator seeds: a link that is really bad was dropped and dialled again first, and so never judged.
The likely cure is that wait, together with a choke that outlasts a redial.

Since a successor is judged by [one verdict](../one-verdict.md), 160 runs on a kernel that resends after 20 ms showed none, eight labs at a time on four cores. Five of them
handed over for a slow machine instead. That is no proof of a cure. A link that has stood still for 0.35 s looks the same whether its path is full or
drops every large frame, and clients wait either way, so the hand-over's few milliseconds may be the cheaper mistake.

We also let a primary bear a lost race for 60 to 120 ms, since the link has often moved again by the time that a backup's win is known. In the simulator, at 5% loss,
a wait of 100 ms cut these hand-overs from 217 to 80 in 4,000 seeds. Forbidding them altogether shortened the clients' pause by 5 ms at the 90th percentile, so they [cost little](../lossy-paths.md).
But with that wait, one seed in about 90,000 did not get round a path that drops large frames within 1.5 s, so it was taken out again.

**Test.** `simulation_needless_hand_over` passes only while the simulator still shows one. So does `test_a_load_that_fills_every_path_alike_moves_nothing` in `tests/cluster/test_known_issues.py`. It repeats the load until the bug shows, so it is marked slow and CI
leaves it out. CI runs the load once, and allows one hand-over but no more.
