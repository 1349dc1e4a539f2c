# A small log outgrows its allowance

Status: open

**Found by** an independent model tester.

**How it shows.** With `log_size` at 64 MiB and a backup down, the log took 125 to 159 MiB of the 96 allowed. At 512
MiB it keeps within.

**Cause.** Up to three segments of 32 MiB are partly unused, whatever `log_size` is, and cuts go by entries, not by
files.

**Tried.** Nothing yet. Segments should be sized by `log_size`.

**Test.** `test_a_small_log_keeps_to_its_allowance` in `tests/cluster/test_known_issues.py`, an expected failure.
