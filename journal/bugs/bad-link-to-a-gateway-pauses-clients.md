# A bad link to a gateway, or a starved gateway, pauses clients for as long as it lasts

Status: fixed

**Found by** the project's own earlier tests.

**How it showed.** With 15% loss or 8 Mbit/s between the gateway and the primary, clients waited for the whole test,
under "protected". So they did behind a gateway that shared a processor with 16 busy loops, and `/health` said 200.

**Cause.** A gateway counted as reached, and as healthy, while its small messages arrived.

**Fix.** Each end of the data link asks its kernel whether bytes wait for the network. If they keep waiting, the
backups [race the link](../../src/gateway/README.md#a-bad-path), and the primary hands over to one that is four times as quick.
A gateway times its own timer, and gives up its clients if it is starved and another is not. The example
`keepalived.conf` asks for `/health` ten times a second, for a gateway that is frozen.

Worst pauses under the mean load, at a load average of 35 to 50 on 32 cores:

| The link | Before | After |
|---|--:|--:|
| 15% loss | 16.2 s | 0.51 s |
| 8 Mbit/s | 13.7 s | 0.50 s |
| 60 Mbit/s | Not run | 0.64 s |

**Designs that were dropped unbuilt.** The age of the oldest unsettled batch also grows when the server is overloaded,
or when a bulk load fills a sound network, and a hand-over helps with neither. Relaying through a backup would need a
second path for every packet and every settlement, while a hand-over exists and takes 10 ms.

**Mistakes on the way.** A backup's claim to a better path named no epoch, so it could count against the next primary.
On a machine that the hot load saturated, the busy gateway found itself starved and the idle one not. That is true, but
two gateways would have traded such a load every 10 s, so each relapse is now held against a gateway for longer. An audit showed a
gateway that had just restarted being blamed for the link to its dead predecessor.

The test that fills every path alike saw one needless hand-over in 14 runs. We blamed the log for filling the primary's
network card, and credited the link with the log's rate, but that did not end it. A download had filled the card, and the link to the
*idle* gateway, with its few packets lost again and again, looked far slower than any other. Idle gateways are now left
out beside a busy one, and all waiting links are credited with the highest rate.

With five labs sharing its processors, one run at 8 Mbit/s took 3.7 s, probably because races were lost for want of
processor time. Races of twice the length disturbed a full network more, and were dropped. A gateway whose own
network drops packets can still draw a hand-over that does not help, when the primary's link to it stands still. Giving
such a link 0.35 s more failed in the simulator: it was dropped and dialled again first, and so never judged.

**What is left** is [a needless hand-over now and then](full-network-causes-a-needless-hand-over.md).

**Tests.** `tests/cluster/test_gateway_paths.py`, which also fills every path alike and expects no flapping;
`test_a_gateway_that_hardly_runs_is_got_round` in `test_operations_recipes.py`; `tests/link/choke_test.cc`; the
simulator's `narrow_the_primarys_paths`.

**Cost.** One `getsockopt` for each busy connection every 20 ms, and a 10 ms timer on each of a gateway's threads that has
traffic. While a load fills a path of under 64 MiB/s, each race takes what it carries in 0.2 s, in the end every 16 s.
A gateway's `/health` is asked nine times as often.
