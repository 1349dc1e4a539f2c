# Runtimes that lacked a processor got a healthy worker killed

Status: fixed

**Found by** a model tester.

**How it showed.** The runtimes were stopped for 13 s while their replicas ran on. A worker that made a call every 50 µs was killed for making none.

**Cause.** `computation_limit` went by the replica's clock.

**Fix.** The runtime reports the processor time since the last call, and the limit goes by that. Under the runtimes of 0.6.0 and 0.7.0, the worker must have had a processor for 3 s.

**Test.** `test_a_worker_that_only_lacks_a_processor_is_not_killed`.

**Cost.** On a crowded host, a runaway worker holds everyone up for longer.
