# Behind gateways that cannot send, a first dial takes seconds

Status: open

**Found by** runs around [the fix of detours](detour-skipped-some-gateways.md), which took 3 to 6 s.

**Cause.** A gateway gives no sign that what it sends is lost. Each SYN tries one gateway, and they are a second apart. The connection's output then follows the peer's packets,
perhaps into a mute gateway, and each dead end of its detour costs a timeout.

**Why it stays.** Nothing has been tried, and no law imposes it. A SYN could go through all gateways at once, but its answer would not say which copy arrived, so `Ways` would learn nothing.
The likely cure is a different timestamp on each copy.

**Test.** `Outbound.AFirstDialSoonGetsPastTwoMuteGateways`, an expected failure. It shows the SYNs' part.
