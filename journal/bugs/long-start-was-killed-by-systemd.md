# systemd would kill a replica that took over 90 s to read its log

Status: fixed

**Found by** a review. It was not run under systemd.

**Cause.** The unit waits for the replica's word, which follows the reading of the log, and had the default timeout.

**Fix.** `TimeoutStartSec=infinity`.

**Test.** `test_a_replica_is_not_killed_for_reading_a_long_log` in `tests/cluster/test_operations_package.py` reads the unit.

**Cost.** None.
