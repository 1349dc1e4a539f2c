# After a restore the far copy stopped, and nothing said so

Status: fixed

**Found by** a model tester.

**How it showed.** The mirror rightly refused the new group. `status` listed no far copy, so the alert could not fire.

**Cause.** The mirror reported only after a good round, and the new replicas had never heard of it.

**Fix.** It also reports while it fails, with the reason. It compares the groups before it asks for a checkpoint.

**Test.** `test_a_mistaken_init_cannot_erase_the_copy` in `tests/cluster/test_far_copy.py`.
