# A long first run passed for an outage, and restarted the server

Status: fixed

**Found by** a model tester.

**How it showed.** With `restart_after_outage = "2s"` and no fault, a loop was replayed after 5 s. The server was then restarted, and all connections ended.

**Cause.** The replay begins another `Primary`, which took all the time since the last entry for an outage.

**Fix.** The entry that asks for the replay, or that kills a worker, carries the time like any other. Only the replay itself counts as an outage.

**Test.** `test_a_computation_before_a_replay_is_no_outage`.

**Cost.** None.
