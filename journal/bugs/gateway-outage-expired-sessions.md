# While no gateway reached the primary, the server's sessions expired

Status: fixed

**Found by** an independent model tester.

**How it showed.** After 10 s without gateways, or with all three copies of the server frozen, a session with an idle
limit of 4 s had expired, though its client kept speaking.

**Cause.** The monotonic clock ran whenever there was a primary, whether or not any client could be heard or answered.

**Fix.** It stands while the primary has clients and no gateway, or while any stage has stood still for a second.
Commands of `exec`, and a server that starts or stops, need their timers without a gateway, so it runs for those.

**Test.** `test_the_servers_clock_stands_while_the_group_is_down` and `test_commands_have_their_timers_without_a_gateway`
in `tests/cluster/test_outages.py`.

**Cost.** The server's periodic work waits for a gateway too. Of a computation that makes no system call, monotonic time
counts only the first second. [Three gaps in this rule](clock-ran-though-no-gateway-carried.md) were closed later.
