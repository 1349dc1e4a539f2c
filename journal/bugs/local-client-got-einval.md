# `connect` gave EINVAL while the client's own gateway restarted

Status: fixed

**Found by** a model tester, with a gateway on the client's machine. [An audit](../audits.md) had met it earlier, and moved its clients away.

**How it showed.** Every `connect` in the second of a restart failed at once, over both families.

**Cause.** A blackhole route drops forwarded packets quietly, but fails a local socket.

**Fix.** The route that takes over leads into a persistent TUN device that nobody reads. It belongs to root, since any user may attach to one without an owner.
The blackhole stays beneath it, for hosts with `ignore_routes_with_linkdown`, whose own clients still get EINVAL.

**Not chosen.** A route into `lo` makes the address local, so the host resets. A dummy device needs one more module.

**Test.** `test_forwarding.py::test_a_client_on_the_gateways_own_host_only_waits_while_that_is_down`.

**Cost.** One more device on each gateway's host, and one more route for each address.
