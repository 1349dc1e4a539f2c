# Two accidents on one replica killed the server while the other two lacked room
Status: fixed

**Found by** the simulator, as a reset against promise 2.

**How it showed.** Two machines had no task left for a request. The third could have run it, but its runtime was twice killed from outside in that entry. The group killed the whole server.

**Cause.** When no replica has any hope left, one's deaths are proof enough. That was meant for peers that die of the same request sooner, but it also counted those that only lack something.

**Fix.** Deaths that blame no process need a second replica whose deaths are not blameless. Otherwise the group keeps trying, and `status` offers `restart --force`.

**Test.** `Inquest.OneReplicasDeathsMustBlameAProcessIfTheOthersOnlyLackRoom` in `tests/replica/deaths_test.cc`.

**Cost.** If such deaths are real, the group waits until a second machine has room, or for its operator.
