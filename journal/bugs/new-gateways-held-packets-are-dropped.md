# After a power loss, some clients that changed gateway wait for their own timers

Status: open

**Found by** an independent model tester. The fix that keeps an old connection's bytes out of a new one caused it, and that bug was worse.

**How it shows.** Every machine loses power, and another gateway has the clients afterwards. What it holds from a client without timestamps is dropped. That client
is served at its next resend: 18 to 22 s after the group's return from an outage of 29 s. No byte is lost.

**Cause.** A gateway that has heard from no primary since it started has no horizon to give its packets.

**Why it is hard.** Such a gateway may just as well have been cut off while the client opened a new connection elsewhere, from the same port, or sent 4 GiB more. The packets would look the same.
Only the time since the connection opened could tell, and no byte may depend on a clock. Nor can the client be asked to resend: after a timeout, Linux ignores duplicate acknowledgments.

[Clients with timestamps](held-packets-were-dropped-after-2-gib.md) are served at once. For the rest, a probe's answer shows how far the client has sent, but not that the held bytes are those.

**Test.** `test_what_a_new_gateway_held_through_a_power_loss_is_delivered` in `tests/cluster/test_known_issues.py`, an expected failure.
