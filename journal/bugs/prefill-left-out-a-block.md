# `prefill` left out a block that two replicas had

Status: fixed

**Found by** a model tester.

**How it showed.** One block was bad at the source alone. `prefill` called it damaged everywhere, and exited with 0.

**Cause.** It had nobody to borrow from.

**Fix.** It borrows from the other two replicas, as a rebuild does.

**Test.** `test_a_block_that_is_bad_at_the_source_is_borrowed` in `tests/cluster/test_prefill.py`.

**Cost.** None.
