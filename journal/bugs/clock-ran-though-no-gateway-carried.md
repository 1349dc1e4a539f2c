# The server's clock ran though no gateway carried its peers

Status: fixed

**Found by** two model testers.

**How it showed.** Stock servers ended live sessions after 8 to 14 s in which nobody could be heard:

- The only gateway was away while any command of `exec` ran.
- It was away while the server had an outbound connection, and no client.
- It reached the primary but neither backup, and so carried nothing.

**Cause.** [The rule that holds the clock](gateway-outage-expired-sessions.md) made an exception for commands, counted only clients of a server that listens, and asked only whether a gateway was in reach.

**Fix.** Monotonic time stands if the server holds any established connection and no gateway carries the group, by the test that TCP's own timers use.
Connections that a server has let go do not count, so a new one starts without a gateway. A server that is stopping keeps its clock.

**Not built.** A clock for commands alone. They share memory and sockets with the server, and would disagree with it about the time.

**Left.** A dial that has had no answer, and an exchange by UDP, do not hold the clock.

**Tests.** `test_the_servers_clock_stands_for_every_peer_that_no_gateway_carries`, whose three cases fail without the fix, and `test_commands_and_a_restart_end_though_clients_wait_for_a_gateway`.

**Cost.** In such an outage a command that sleeps now waits for a gateway too. One that only reads, writes and computes goes on.
