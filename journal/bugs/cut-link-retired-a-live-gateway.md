# One cut link retired a live gateway, whose clients then stalled for good

Status: fixed

**Found by** a model tester.

**How it showed.** The link between the primary and a standby gateway was cut for `replace_after`. When the other gateway crashed, nobody was served, though the standby reached both backups.

**Cause.** The primary retired a gateway by its own view alone. It then no longer counted that gateway when it weighed a hand-over.

**Fix.** A gateway is missed only while no replica within reach reaches it. One that has been retired is taken back as soon as any of them does.

**Test.** `test_a_gateway_that_only_the_backups_reach_is_not_retired` in `tests/cluster/test_retired_gateways.py`.

**Cost.** None.
