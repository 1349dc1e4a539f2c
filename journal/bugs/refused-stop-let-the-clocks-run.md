# After a `restart` that gave up, outages ended sessions

Status: fixed

**Found by** a model tester.

**How it showed.** Redis could not save, so it refused its signal, and served on. In a later outage of 14 s, a lock of 8 s went to a rival, and Redis closed its holder's connection.

**Cause.** A server that stops needs its timers even without a gateway, so its clocks run. But a stop counted until the server ended.

**Fix.** It counts only until `stop_timeout` has passed, or if the first process has ended.

**Test.** `test_outages.py::test_the_servers_clock_stands_for_every_peer_that_no_gateway_carries[refused stop]`.

**Cost.** A server that needs a timer to end after that time, and still has clients, waits for a gateway.
