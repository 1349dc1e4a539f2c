# After a power loss, a client that had sent 2 GiB waited for its own timer

Status: fixed

**Found by** a model tester, as half of [a bug that is still open](new-gateways-held-packets-are-dropped.md).

**Cause.** A packet that a new gateway held might be from an earlier wrap. The only timestamp to compare it with was the SYN's, which every wrap passes.

**Fix.** The primary logs the client's timestamp at each GiB of input. A packet with a later one cannot be a wrap behind.

**Not chosen.** The echo of our own clock. That needs a logged mark just the same, and our clock stands still without traffic.

**Test.** `Held.TimestampsTellInputFromThatOfAnEarlierWrap`.

**Cost.** One event for each GiB, of a new kind.
