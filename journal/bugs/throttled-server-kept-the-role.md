# A primary whose server alone was throttled kept the role

Status: fixed

**Found by** a model tester, from reading.

**How it showed.** The primary's server ran for 5 ms in each 100, while its replica ran on time. Under the mean load, some clients waited all the 14 s that this lasted.

**Cause.** The primary logs only two rounds ahead, so its lag never came near the 700 ms at which it leaves. A shorter lag counted only if the replica's own loop was late too.

**Fix.** Each replica publishes for how much of the last 1.4 s its server has lagged by 15 ms. If that is half on the primary and a twentieth on a backup, the machine counts as sluggish.
One that has left claims to be always late for a minute or more, so the role does not circle. In the same trial the role moved after 4 s. The slowest clients still waited that long, since a sluggish machine is borne for 2 or 3 s.

**Test.** `ALeaderWhoseServerAloneIsThrottledLeavesAndStaysAway` in `tests/replica/verdict_test.cc`.

**Cost.** One more field in the link protocol.
