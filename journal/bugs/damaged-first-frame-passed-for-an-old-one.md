# Damage to a segment's first frame passed for rot in a spare

Status: fixed

**Found by** an independent model tester, by reading [the sealed sectors' rule](../sealed-sectors.md). Flipping a bit in the last
write of random logs then showed it, once in about 10,000 times.

**How it showed.** A log's last write opened a segment, and trimmed all the earlier ones. The one just before it was too large to keep,
and was deleted. An older one stayed as a spare. After a bit of that write was flipped, start-up took the old spare for the whole log, and
reported nothing. So it lost the deleted segment's acknowledged entries too, and was an old disk that did not show it.

**Cause.** A broken frame in a spare counted only if its tag named the checksum of the last intact frame. That frame had been deleted.

**Fix.** A first frame's tag names its segment's sequence. A broken one is damage if that is later than any intact segment's.

| Option | Verdict |
|---|---|
| Keep a segment until its successor has two frames | In an idle group, a condemned or very large segment would stay indefinitely |
| Take the sequence from the header | The header's sector may be the broken one |
| Take every broken first frame for damage | Rot in an unused spare would cost a log |

**Test.** `PowerLoss.HidesNoFlippedBit*` in `tests/log/power_loss_test.cc`. The one with a deleted predecessor failed every time.

**Cost.** None. No release has written format 3.
