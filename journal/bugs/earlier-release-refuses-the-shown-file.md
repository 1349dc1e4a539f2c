# 0.7.0 refuses the file that `apply --show` prints

Status: open

**Found by** a model tester.

**How it shows.** [The manual](../../docs/fleet.md#routine-tasks) gives a mirror the output of `apply --show`. A mirror that still ran 0.7.0 took no round with it, and said `unknown setting "edition"`.

**Cause.** `Draft::of` writes that line as a setting, which 0.7.0 does not know.

**How to avoid it.** Take the line out of a copy that 0.7.0 is to read.

**Test.** `test_a_mirror_of_0_7_0_takes_the_file_that_apply_shows` in `tests/cluster/test_known_issues_fleets.py`, an expected failure.
