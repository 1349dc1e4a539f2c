# A gateway that missed `trust` kept a digest of the lost history

Status: fixed

**Found by** an independent model tester, by reading. It was shown in a unit test only.

**How it would show.** A gateway replaces the digest in its stamp only by one of a higher index. After `trust` the log
may be shorter, so the old digest stayed. Once the log had passed that index, a sound new primary could differ from it,
and step aside as outvoted.

**Fix.** A gateway forgets its stamp when it hears of a new age, as it does when `trust` reaches it. A primary ignores
the digest in a report from an earlier age.

**Test.** `GatewayCore.ForgetsWhatClientsSawBeforeATrustThatItMissed`.

**Cost.** None.
