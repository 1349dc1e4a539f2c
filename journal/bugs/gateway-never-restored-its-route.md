# A gateway never restored its route

Status: fixed

**Found by** an independent model tester.

**How it showed.** After `ip route del`, or the device going down, clients got silence, and every check stayed green.

**Cause.** The routes were added once, and the blackhole below them swallowed everything.

**Fix.** Every second the gateway brings its devices up and replaces its routes, which is less code than looking
first. The MTU and the queue's length are set only at the start, so an operator's own values stand.

**Left.** If that fails it is logged, but `/health` stays green. Forwarding that is switched off later is not noticed.

**Test.** `test_a_gateway_restores_its_route` in `tests/cluster/test_gateway.py`, which fails on 0.3.0.

**Cost.** A few system calls a second for each group. Taking the device down no longer stops a gateway.
