# Once a group had logged 1 GiB, a restarted gateway dropped all that it held
Status: fixed

**Found by** an independent model tester.

**How it showed.** After a power loss the gateway came back first. In a group that had ever taken 1.2 GiB, the client then waited 48 s for its own timer.

**Cause.** A new gateway stamped its batches with a log size of zero, so the first news made them look a gigabyte old.

**Fix.** They take the size from the first news. That could make a truly old packet look young, so such batches have no [horizon](old-connections-bytes-in-a-new-one.md). The primary
believes them on the connection's own gateway. Through another they need a timestamp, and a connection too short to have wrapped.

**Test.** `GatewayCore.AgesWhatCameBeforeAnyNewsFromTheFirstNews`. `DropsWhatIsTooOldByTheClockOrByTheLog` relied on zero being a size, and now hears one first.

**Cost.** None.
