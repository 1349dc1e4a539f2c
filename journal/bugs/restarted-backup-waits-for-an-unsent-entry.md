# A backup that restarted while no large frame left the primary stalled the group
Status: fixed

**Found by** `test_it_resigns_too_while_a_backup_could_not_take_over[rebuilding]`, once. That test was then [eased](../eased-tests.md), and a model tester wrote the story below.

**How it showed.** The primary's paths to both backups drop large frames, and it logs a large entry. Alone, that makes it resign, and the backups go on.
If one of them restarted first, no client was served until a path was mended, though all three replicas ran and no disk was lost.

**Cause.** A replica that restarts must assume that it had confirmed all that its peers hold. The primary testified to the end of its log, though it knew that
nobody had confirmed the last entry. The backup took that entry for its floor, and so voted only for the one replica that could not send it.

**Fix.** A replica does not testify to entries that its present process logged and never committed, also after it has resigned. By then it has dropped what the
restarted peer had acknowledged. Those entries can reach a client only through a later leader, who testifies for itself.

A primary that restarts too no longer knows what it committed, as a model tester showed. So a floor towards which a leader has sent nothing for 500 ms counts as out of reach,
and the gateways lower it once that leader has resigned. If one of them is away or has restarted as well, nobody can tell, and the group waits.

**Tests.** `NodeUnsentEntry` in `tests/log/node_test.cc`. The cluster test no longer waits. `models/restart.pml` has the rule, and spin finds a loss if a leader also leaves out what it has shown (`OWN_UNSAID`).

**Cost.** None.
