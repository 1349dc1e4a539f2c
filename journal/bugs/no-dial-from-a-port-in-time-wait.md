# The server could not connect again from a bound port for a minute

Status: fixed

**Found by** a model tester. With a fixed source port and `SO_REUSEADDR`, the second `connect` gave EADDRNOTAVAIL. On Linux it succeeds.

**Cause.** A connection in TIME-WAIT counted as in use.

**Fix.** A dial from a bound port ends such a connection if it had timestamps, and begins beyond its last number. Ports that the runtime draws still avoid it.

**Test.** `Outbound.ADialTakesOverFromTimeWaitOnlyWithTimestampsAndBeginsBeyondIt`.

**Cost.** None.
