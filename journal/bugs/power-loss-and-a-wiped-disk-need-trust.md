# After a power loss and one lost disk, the group may ask for `trust`
Status: open

**Found by** [the simulator](../simulator.md#the-run-for-050), in one seed of 78,000.

**How it shows.** All machines restart, the gateways too. Only c's log has the last few entries. The other two hear of those, but c's disk is lost before they get them.
All three replicas then run, nobody is served, and `status` names `understudy trust`. That command loses nothing here, but resets the connections.

**Cause.** A replica that restarts may have an old disk, so it takes the end of its peers' logs for its floor. Only gateways that kept running can lower that.

**Why it stays.** Say a had confirmed those entries, a client was answered, and a's disk was then put back. Every machine holds the same bytes as above.
To serve would lose a confirmed write in silence, though the replicas have seen that it may exist. So no rule does both, and safety comes first.

**Test.** `NodeLostLogs.TwoGoOnWithoutATailThatOnlyALostDiskHad` in `tests/log/node_test.cc`, an expected failure.
