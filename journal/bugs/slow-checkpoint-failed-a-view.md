# One slow checkpoint failed a view

Status: fixed

**Found by** running the tests [on an overloaded machine whose nodes were stopped at random](../unsteady-tests.md).

**How it showed.** With `--max-age 2`, a backup took over 1.5 s to write the checkpoint that a view had asked for. `mount` exited with "the group took too long to write a checkpoint".
A view that was already mounted gave EIO for 2 s. Every test of covers uses that age, so each had a deadline that nobody had meant.

**Cause.** A version's age counts from the question. An answer that came too late was taken for a failure, though the files had not changed since.

**Fix.** The view asks once more, at once. If the files are unchanged, the same checkpoint is vouched for again in milliseconds. Asking until it succeeds would hang
the readers of a busy share whose checkpoints are always too slow, and keep a backup writing them.

**Test.** `test_a_checkpoint_that_takes_longer_than_the_maximum_age_only_delays_a_view` in `tests/cluster/test_mount.py`.

**Cost.** On such a busy share, EIO comes after two checkpoints and not one.
