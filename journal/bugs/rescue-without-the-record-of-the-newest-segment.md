# A rescue exited with 0 when both the newest segment and its record were missing

Status: fixed

**Found by** a model tester.

**How it showed.** `export --state` gave stale files, and only its usual warning.

**Cause.** Releases before 0.7.0 keep no such record, so a missing one proved nothing.

**Fix.** If the checkpoint's runtime is of 0.7.0 or later, an export takes a log without the record for damaged.

**Left.** A group that has not been restarted since 0.6.0, and a record that is there but garbled.

**Test.** `test_a_log_without_the_record_of_its_end_does_not_pass_for_whole` in `tests/cluster/test_rescue.py`.
