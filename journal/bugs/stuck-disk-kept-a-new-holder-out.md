# A stuck disk kept a new holder out, and nobody was served

Status: fixed

**Found by** a model tester, before the seats were released.

**How it showed.** One backup's disk was stuck, and the other came back wiped. The group had two sound replicas and served nobody until that disk thawed. 0.6.0 was ready in 0.9 s.

**Cause.** A replica testifies only to a holder that its disk names. The gateways could have testified instead, in a new era. But the stuck replica still answered, so the primary stayed, and refused the era.

**Fix.** A replica that has failed for a second to store a peer's seat drops its links. To the others it is then dead.

**A failed attempt.** The primary resigned instead. That left 47 of 100 seeds failing: a vote needs no disk, so the two elected each other again before an era could open.

**Test.** `simulate witness`.
