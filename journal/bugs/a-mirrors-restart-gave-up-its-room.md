# A mirror's restart gave up the room for a promotion

Status: fixed

**Found by** a model tester, by reading.

**How it showed.** A mirror that was started with `--keep` while the first site was down no longer kept its 64 MiB aside.

**Cause.** Any `--keep` freed that room, and only a round took it again.

**Fix.** Only a `--keep` that differs from the last frees it.

**Test.** `test_adopting_deletes_a_log_elsewhere_and_a_restart_keeps_the_room` in `tests/cluster/test_far_copy.py`.
