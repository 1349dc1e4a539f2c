# `status` said "protected" while two disks were full

Status: fixed

**Found by** a model tester.

**Cause.** A log writes into segments that it filled beforehand, so an idle replica on a full disk fails at nothing. It drops out only when it needs a new segment or a checkpoint.

**Fix.** A replica with under 16 MiB free, the size of the smallest log, is not ready. One such disk is enough for "degraded", since the next crash may make the group depend on it.

**Test.** `test_a_full_disk_protects_nothing` in `tests/cluster/test_protection.py`.
