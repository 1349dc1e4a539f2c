# The audit could not crash a volatile disk that had already failed

Status: fixed. The test was at fault.

**Found by** an independent model tester, who ran the fifth set of faults with `--volatile-disks`.

**How it showed.** `crash_before_commit` ended with an I/O error on the disk's image. The replicas that it had crashed stayed down,
so the audit reported broken promises.

**Cause.** That fault shuts a disk's file systems down before it crashes the machine. The crash then opened the image, to write back a
part of its cache.

**Fix.** That part is written back just before the shutdown, whoever asks for it.

**Test.** `test_a_volatile_disk_tears_what_was_not_synced` in `tests/audit/test_data_path.py`, with `fails_first`.

**Cost.** None.
