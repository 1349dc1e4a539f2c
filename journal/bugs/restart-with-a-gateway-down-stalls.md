# Two live replicas do not serve if one crashed and returned while a gateway is down

Status: open

**Found by** the project's own earlier tests. It is fixed for clean stops, such as reboots and upgrades, unless the keeper fails meanwhile. A model tester showed that.

**Cause.** The replica needs both peers, or one and every gateway. After a crash that is right. Say a lives, b has
restarted, and c and g2 are silent. b and c may have committed writes that only g2 passed, while a was cut off, and b may
have an old disk. a, b and g1 see the same as if nothing had happened.

**The fix for clean stops.** A replica's last write is a *seal*: its incarnation, its epoch, and one peer, the keeper. A
disk with the seal holds all that this incarnation promised, but it may have been put back there after a later one. Any
later one that counted either met the keeper, or had every gateway fence off the era. So the replica goes on if the
keeper has met none since, and one gateway that is a witness knows of no later era. No message is needed at the stop, and
no clock.

It was modelled first (`CLEAN_STOP`). Spin finds a loss if either peer may vouch (`ANY_KEEPER`), and without the gateway
(`ANY_ERA`). Both simulators stop replicas cleanly, and put disks back to their seals.

One assumption is new. If `trust` leaves out a keeper and a gateway that in truth still run, and a disk is then put
back to its seal, they vouch for it. Nothing that those three hold could show the `trust`. The manual says to stop
whoever is left out.

**Why a dead keeper stays open.** The keeper is nearly always the primary. A word that it passes to the third replica must be void once it has vouched itself, and it cannot reach that replica in just the case that
the seal is for. So whichever peer vouches, some gateway that the other would need must be told. With a gateway on each of those two machines, the two sets of survivors share nobody. Both cannot be allowed, and which of them fails is not known at the stop.

**Why crashes stay open.** Two more ways were worked out. The second was built, and undone.

| Way | Against it |
|---|---|
| The primary retires a silent gateway, so that nobody need ask it | It only moves the stall. Say c and g2 were merely cut off, and return as a and g1 fall silent. b, c and g2 serve today, and none has restarted. They would have to stall, or the story above could follow. |
| Each replica keeps its position in `/run` | It helps a process that died, and not a machine. A model tester lost a confirmed write with it: the place of the last write does not tell two restored copies apart, and the folder can be put back together with the disk. |

**Tests.** `test_two_replicas_serve_after_clean_restarts_with_a_gateway_down` in `tests/cluster/test_witnesses.py`, and
`NodeSeal`. `test_two_replicas_serve_after_one_crashes_with_a_gateway_down` in `tests/cluster/test_known_issues.py` is an
expected failure, and so is `OutlastsItsKeeperAndAGateway` in `tests/log/node_test.cc`.

**Cost.** One more write of the log at a stop, for which it waits up to 1 s.
