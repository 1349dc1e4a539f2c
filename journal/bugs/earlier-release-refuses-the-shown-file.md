# 0.7.0 refused the file that `apply --show` printed

Status: fixed

**Found by** a model tester.

**How it showed.** [The manual](../../docs/fleet.md#routine-tasks) gives a mirror the output of `apply --show`. A mirror that still ran 0.7.0 took no round with it, and said `unknown setting "edition"`.

**Cause.** `Draft::of` wrote that line as a setting, which 0.7.0 does not know.

**Fix.** The line is a comment.

**Test.** `test_a_mirror_of_0_7_0_takes_the_file_that_apply_shows` in `tests/cluster/test_machines.py`.

**Cost.** A tool that rewrites the file without its comments also drops the check for others' edits.
