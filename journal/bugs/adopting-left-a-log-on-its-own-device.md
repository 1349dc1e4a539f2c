# `--adopt` left a log that was on its own device

Status: fixed

**Found by** a model tester, by reading.

**How it showed.** After the way back, the promoted replica refused its `--log`, since both folders held a log.

**Cause.** Only the link was deleted.

**Fix.** The log that it leads to is deleted too, if it is this folder's.

**Test.** `test_adopting_deletes_a_log_elsewhere_and_a_restart_keeps_the_room` in `tests/cluster/test_far_copy.py`.
