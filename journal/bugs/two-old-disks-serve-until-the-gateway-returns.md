# Two old disks serve the older state until the gateway that knows better returns

Status: open

**Found by** an independent model tester, who set out to break [the fix for two old disks](two-old-disks-lost-a-write.md).

**How it shows.** One replica is away. Both disks that hold a write go back to snapshots, and the one gateway that knows of it is cut off for more than 5 s. Other gateways' clients are answered from
the older state. When that gateway returns, the group stops and names the loss.

**Cause.** Three replicas that restart together wait for a silent gateway for 5 s only.

**Tried.** Waiting for every gateway was built. An ordinary power loss after which one gateway stays dead then never ended, against promise 6, and the three cannot tell that from this case. The wait
is now unlimited only where a replica knows that its own disk was empty or damaged, and no gateway that kept running has reported.

**No fix exists.** Take two runs that are the same until all three disks hold the state S, and gateway G is cut off from every other gateway.

1. All replicas lose power and return. G stays dead.
2. One replica is away. A write passes only G, and is answered before another gateway is stamped. The two disks go back to S, all three restart, and G is cut off.

Every node that can be heard holds the same bytes in both runs, and gets the same messages. Promise 6 makes them serve in the first, so they serve in the second.
A stamp that G stored would not help, since G is not heard. Holding each reply until a second gateway has its stamp would stop a group whenever one of its two gateways is down,
and the same two runs exist if that second gateway shares G's fate.

**What is told.** A replica does know when it has gone on without every gateway's word. It records the time and the epoch in its state folder, and `status` and `history` show that from then on.
So the note also follows every power loss that takes the gateways along, which is the point: the two cannot be told apart. I did not put it in the log's note, which 0.6.0 would drop, nor among the takeovers,
of which a hundred would push it out. It lasts as long as one of the state folders that recorded it. `NodeStory.ReplicasSayWhenNoGatewayVouchedForTheirDisks` tests it.

**Test.** `test_two_old_disks_do_not_serve_while_the_gateway_that_knows_is_away` in `tests/cluster/test_known_issues.py`, an expected failure.
