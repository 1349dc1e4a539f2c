# A group that lost its majority at rest refused newcomers a second late
Status: fixed

**Found by** the author of rests, who wrote it into promise 5 instead of fixing it.

**Cause.** A gateway counted a whole rest as service, though the majority might have gone at its start. A primary that was left alone went on saying that it served, and other gateways passed on their own rests.

**Fix.** A rest counts only once a majority has been heard after it. Until then, one replica's word holds SYNs for 0.3 s instead of 1.5. Gateways tell each other only of service that is confirmed.

The simulator then found two more of the kind. An idle primary that does not rest takes 0.74 s to step down, so its word is now doubted in the same way. And each resent answer of the last replica passed for a network
that had come back, and suspended refusal for 0.3 s. `GoesOnRefusingWhenTheLastReplicasLinkStalls` tests that.

**Lost.** Never counting a rest. A primary that crashed at its end would leave half a second for the election, and then newcomers would be refused beside a majority.

**Tests.** `RefusesOnTimeIfNoMajorityAnswersAfterTheRest` in `tests/gateway/core_test.cc`. The simulator now tests promise 5 at rest, with the limit of a busy group. Without the fix 178 of 309 such seeds failed, and with it none.

**Cost.** A gateway that is itself cut off at the end of a rest may refuse after half a second.
