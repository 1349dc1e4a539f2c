# A gateway that lost its clients' side, or its lease, hung clients that only receive
Status: fixed

**Found by** an independent model tester.

**How it showed.** A Redis subscriber had come through one gateway. That gateway then lost its link to the clients, or its links to both backups,
and the router moved everyone to the other. A published message did not come in 30 s. It came at once when the subscriber sent a PING.

**Cause.** A connection's route changed only when its client sent something. The primary used another gateway only if it had lost its own link to
the first, and sent nothing at all to one that reported a stall.

**Fix.** From the second timer that runs out unanswered (a resend, a window probe or a keepalive), a probe without data also goes through up to four
other gateways, in turn. The client's answer takes whatever way the router now chooses, which moves the connection and causes a resend at once.
A stalled gateway gets a stand-in, as an unreachable one does, once another has served for a second. The wait is for the end of an outage: all
gateways then return within moments, and one that is still stalled would take the answers to stall probes for held packets.

Sending the resends themselves through each gateway in turn was considered and not built. Under exponential back-off it would take most resends
away from a client that only one gateway can reach, and hand its data to other clients' machines.

Not covered: a gateway that still receives from the client, and keeps being chosen by the router, but cannot send to it.

**Tests.** `tests/cluster/test_gateway_paths.py`, whose two cases time out on 0.3.0, and `tests/tcp/paths_test.cc`.

**Cost.** Up to four bare segments for each timer of a silent client. Speed was not measured.
