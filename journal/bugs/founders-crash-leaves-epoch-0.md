# A founder's crash before the first election left the group in epoch 0

Status: fixed

**Found by** a model tester.

**How it showed.** The first replica crashed within milliseconds of `init`'s "formed". All three then stayed in epoch 0 until `understudy trust`. Nothing was lost.

**Cause.** A replica that has restarted needs witnesses. The two that have just joined are none until a founder that counts has vouched for them, and no gateway is one before the first lease.

**Fix.** A replica that has a checkpoint and a whole log in epoch 0 takes two peers in epoch 0 for its witnesses, and then waits for the gateways, as after a power loss. Any node that has heard of an
election ends that by naming a later epoch. `init` also said "formed" before the founder's log had stored the group, so that a crash could leave files without a log. It now waits for that write.

**Why it is safe.** It goes wrong only if the founder's disk is as it was in those first milliseconds, both other disks were emptied, and no gateway that kept running is heard. The restart rule
already assumes that away, and the group then [notes](two-old-disks-serve-until-the-gateway-returns.md) that it resumed without a gateway's word. `models/restart.pml` begins with a formed group, and does not cover this.

**Tests.** `AGroupOutlivesItsFoundersCrashBeforeTheFirstElection`, `AGroupOutlivesItsFoundersCrashAtAnyMoment` and `AFoundersFirstDiskBesideTwoEmptyOnesBeginsNothingThatAGatewayKnowsOf` in `tests/log/node_test.cc`.
