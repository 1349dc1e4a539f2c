# A download with a hole hung behind a gateway that could not send

Status: fixed

**Found by** the property test that was written for [bare segments](bare-segments-kept-to-a-failed-gateway.md): in 11 of 300 seeds a stream never ended.

**Cause.** The client answered the probe that went round, but its answer repeated the SACK for its hole. Any SACK passed for "it gets our output", which withdrew the detour.
With that mended, 1 of 3,000 seeds still hung. There the client probed our shut window more often than our timer ran out, and each word from it reset the count of timeouts that begins a search.

**Fix.** Only news of delivery counts: a higher acknowledgment, more SACKed bytes, or a D-SACK. While output waits, nothing else resets the count.

**Test.** `FailoverProperty.StreamsGoOnWhileOneWayInAndOneWayOutWork` makes the clients' gateway mute at a random step, beside a dead end and a working one, with takeovers and loss.

**Cost.** None on a sound path.
