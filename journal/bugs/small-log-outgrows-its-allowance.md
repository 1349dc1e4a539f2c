# A small log outgrew its allowance

Status: fixed

**Found by** an independent model tester.

**How it showed.** With `log_size` at 64 MiB and a backup down, the log took 125 to 159 MiB of the 96 allowed. At 512
MiB it kept within.

**Cause.** Up to three segments of 32 MiB were partly unused, whatever `log_size` was. And what was kept for the absent
peer came on top of a cut that was put off, which left only a quarter of `log_size` for them.

**Fix.** A segment is at most a 32nd of the log's room, and larger spares are deleted. A frame that is large for its
segment runs over the end instead of leaving it unused. Entries are kept for a peer only while the whole log is within
`log_size`.

**Test.** `test_a_small_log_keeps_to_its_allowance` in `tests/cluster/test_log_room.py`.

**Cost.** With `log_size` under 700 MiB there are more segments, and bulk writes extend them more often.
