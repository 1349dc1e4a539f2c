# A client that died with its gateway kept its locks for ever

Status: fixed

**Found by** an independent model tester. The fix that stopped outages from counting against clients caused it.

**How it showed.** A client's machine and its gateway died together, as they always do with a gateway on each client. Another gateway served on. Neither keepalive nor
`TCP_USER_TIMEOUT` ever fired, so the server kept the client's locks.

**Cause.** All time in which a connection's gateway carried nothing was excused, without limit.

**Fix.** Time in which no gateway carries is still excused in full. One gateway's absence, while others carry, is excused for 30 s. The primary cannot tell a dead client from
a live one that only that gateway reaches, so some bound is needed. This one outlasts a gateway's restart and any change of route, and a longer cut would count on plain Linux too.

**Test.** `test_a_client_that_died_with_its_gateway_is_timed_out` in `tests/cluster/test_outages.py`.

**Cost.** Such a client is noticed 30 s later than on Linux. A live one whose only gateway stays away for longer is subject to the server's timeouts again.
