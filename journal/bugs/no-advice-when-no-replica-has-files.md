# No tool named the way out when the first replica lost its disk during `init`

Status: fixed

**Found by** a model tester.

**How it showed.** All three waited for a checkpoint, and `init` said that the group was already formed.

**Cause.** A known group id was taken to mean that somebody had the files.

**Fix.** If all three answer and none has a checkpoint, `status` and `init` say so, and what to do.

**Test.** `test_a_group_whose_only_files_were_lost_names_the_way_out` in `tests/cluster/test_init_mishaps.py`.

**Cost.** None.
