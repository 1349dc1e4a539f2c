# A founder's crash before the first election leaves the group in epoch 0

Status: open

**Found by** a model tester.

**How it shows.** The first replica crashes within milliseconds of `init`'s "formed". All three then stay in epoch 0 until `understudy trust`. Nothing is lost.

**Cause.** By reading: a replica that has restarted needs witnesses. The two that have just joined are none until a founder that counts has vouched for them, and no gateway is one before the first lease.

**Not yet tried.** A replica that has state, in epoch 0, could take two peers in epoch 0 for witnesses, and wait for the gateways as after a power loss. That changes the restart rule, so `models/restart.pml` must check it first.

**Test.** `AGroupOutlivesItsFoundersCrashBeforeTheFirstElection` in `tests/log/node_test.cc`, an expected failure.
