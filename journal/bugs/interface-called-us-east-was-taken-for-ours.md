# A working gateway gave up, because its clients' interface was called `us-east`

Status: fixed

**Found by** an independent model tester, reading [the check of forwarding](forwarding-off-on-one-interface.md).

**How it showed.** Clients came in on a bridge called `us-east`, the only interface that forwarded. They were served, but `status` said "down",
`/health` gave 503, and `doctor` failed. Routing that follows the gateway would have taken its clients away.

**Cause.** Every name that began with `us-` was passed over as one of the gateway's own devices. `doctor` missed strict reverse-path filters there too.

**Fix.** Only a name that some virtual address would get is ours. The names of this gateway's own groups would not do, since another gateway may share the host.

**Test.** `test_an_interface_is_not_the_gateways_own_for_starting_like_it` in `tests/cluster/test_forwarding.py`.

**Cost.** None.
