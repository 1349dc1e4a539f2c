# Bytes of an old connection replaced acknowledged bytes of a new one
Status: fixed

**Found by** an independent model tester.

**How it showed.** A gateway was cut off while it held 1,000 bytes of a connection. The client moved to another, reset, and connected again from the same
port. When the first gateway returned, the server read the old bytes in the middle of the new upload. Nobody saw an error.

**Cause.** A fast connection's numbers overlap its successor's by themselves. Re-delivered packets skip the timestamp check, since they may rightly be overtaken,
and nothing else tied a packet to its connection.

**Fix.** Connections are numbered in the log. Each `Outbound` tells the gateway the last number, its *horizon*, and each held batch keeps the horizon at which it came.
A packet belongs to a connection at or below its horizon. Otherwise it needs a timestamp after the SYN's, or must follow on the connection's own gateway, which keeps
flows in order. The check comes before resets and FINs are looked at, needs no timestamps and no clock, and holds on any primary.

Two simpler rules were dropped on paper. The SYN's timestamp alone leaves out clients without timestamps, and resets. Dropping all that another gateway re-delivers
would make clients wait for their timers whenever a primary and its gateway die together.

**Tests.** `Held.*` in `tests/tcp/outage_test.cc`, and `GatewayCore.APacketKeepsTheHorizonAtWhichItCame`.

**Cost.** One number in each message with packets. A client without timestamps that changes gateway just after connecting, or to one that has just started, may
have to resend once. Speed was not measured.
