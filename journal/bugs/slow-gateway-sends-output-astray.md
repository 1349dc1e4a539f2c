# A gateway that was only slow had its clients' output sent through one that could not reach them
Status: fixed

**Found by** [the first run of one pool](../one-pool.md) on separate machines, where each gateway serves only its own host.

**How it showed.** One gateway's link to a starved primary stood still for under a second. Then 47 of its connections waited for 3 to 29 s, the last
until the next change of primary, while the others were served. In a lab, freezing such a gateway for 1.2 s paused clients for 2.8 to 3.4 s, against 1.5 s if every
gateway reaches them.

**Cause.** A silent client is probed through the other gateways. If it then sends a bare acknowledgment that shows no progress, the primary takes that for the answer,
and sends its output the same way. Three things were wrong with that.

1. Progress in a re-delivered packet did not count, so a later acknowledgment still passed for the answer.
2. So did the answer to a stall's probe, which goes through the client's own gateway.
3. A detour was left only after two timeouts with no word from the client. Any packet reset that count, and the timeouts doubled, so a client that
   went on sending grew ever less likely to get out. We infer that this made the 29 s; the lab showed it adding one timeout.

**Fix.** All three. After the first and third the lab's pause was still 2.8 s, and with the second it is 1.5 s.

| Option that lost | Why |
|---|---|
| Leave a detour at the first timer | That may be a tail probe, so jitter would end detours that are needed |
| Send both ways | Nothing would ever show which of them works |

**Tests.** Three in `tests/tcp/paths_test.cc`.

**Cost.** None measured.
