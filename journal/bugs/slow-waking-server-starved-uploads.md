# A server that is slow to wake got uploads 128 bytes at a time

Status: fixed

**Found by** reasoning about [the busy reader's fix](busy-reader-hides-what-input-costs.md), and then shown on the model of turns.

**How it showed.** Take a server that spends 2 ms on every wake-up, as one may that polls thousands of descriptors. A lone upload to it fell to about 64 KB/s.

**Cause.** [A price](../fair-rounds.md) is a time for each byte, and a part is what fits in half a round. A cost that does not depend on the size never fits,
so each part was smaller than the last.

**Fix.** Each connection remembers its shortest turn since it was last given the least part. Its slice is at least twice that, up to 16 ms,
and its price remembers correspondingly longer. Where the cost does follow the size, parts have 256 bytes in place of 128.

**Options that lost,** by requests of 60 KiB served in 2 s: a slice that doubles at the least part and slowly falls back, 65. The fix without the longer memory, 129,
since a connection is trusted with no more than its price remembers. The fix serves over 4,000.

**Test.** `AnUploadIsNotCutUpForAServerThatIsSlowToWake` in `tests/tcp/turns_test.cc`.

**Cost.** Light clients beside a pipeline of costly requests may wait for twice as many of them.
