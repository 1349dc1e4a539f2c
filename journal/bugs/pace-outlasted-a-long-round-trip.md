# A connection kept silent for tens of seconds, to pay for a pace that no longer held

Status: fixed

**Found by** the simulator, in one of 6,000 seeds: 4345 at fd7deca.

**How it showed.** After a failover on narrow links, two connections sent their rounds of slow start 30, 16 and 11 s apart, though the links were idle.

**Cause.** Sending may run 128 KiB ahead of its pace. What had been sent was remembered as time, at the pace of that moment, but the allowance was worked out at the present one.
With a small window and round trips of seconds the debt is many seconds. The window then grew, the allowance shrank, and the difference had to be sat out.

**Fix.** The debt is never more than the present allowance, so a wait is at most the time for the last segment. At a steady pace nothing changes.
Keeping the debt in bytes would be exact, but needs another field for each connection.

**Test.** `Outage.ThePaceThatItsLongRoundTripSetDoesNotOutlastIt` in `tests/tcp/outage_test.cc`. After a handshake of 2 s the connection was silent for 1.9 s.

**Cost.** A sender whose pace has just risen is held back a little less. Throughput was not measured again.
