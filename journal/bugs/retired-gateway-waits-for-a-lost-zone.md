# A retired gateway is not taken back while a replica and the other gateways are away

Status: open

**Found by** a model tester.

**How it shows.** g2 is off for `replace_after`. A zone with one replica and g1 is then lost, and g2 is started. Two replicas and a gateway work, and nobody is served until the zone returns, or until `move --dead` gives that replica's seat to another machine.
`status` says that the group is down, and why. In 0.7.0 it said "serving".

**Cause.** The lost replica and g1 believe that g1 is the only gateway. If they are merely cut off, they can vouch for a replica that returns among them with an old disk, and it would serve without what g2 had passed.
That is the very case which retiring g2 was meant to allow, and the two sides cannot tell which of them is alive.

| Way | Against it |
|---|---|
| Admit g2 on two disks | It loses confirmed writes with one old disk. `NO_ADMISSION` in `models/restart.pml` shows it |
| Admit it if the absent replica's stored set has it | That replica has stored the retirement |
| Never retire below two gateways | It ends this, and brings back [the stall after a crash](restart-with-a-gateway-down-stalls.md) for every fleet with two. `replace_after = "never"` makes that choice |

**Test.** `test_a_retired_gateway_stands_in_for_a_lost_zone` in `tests/cluster/test_retired_gateways.py` is the expected failure.
