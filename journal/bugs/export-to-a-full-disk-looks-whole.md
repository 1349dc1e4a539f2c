# An export to a disk that filled up looked whole

Status: fixed

**Found by.** An independent model tester.

**How it showed.** The target took 1,102 of 2,000 files, and had neither `export-losses.txt` nor
`export-incomplete`. The exit was 1, but whoever restored it later could not tell.

**Cause.** The list of losses was written last, when the disk was full, and its failure was a warning. The
marker was removed whatever had happened.

**Fix.** 512 KiB are set aside for the list, which is written before the tree leaves `export-incomplete`. If
it still does not fit, the tree stays in there. After any other failure the empty marker stays, and the next
export may use that target.

**Test.** `tests/cluster/test_backups.py::test_an_export_that_fills_its_disk_shows_that_it_is_not_whole` and
`test_a_failed_export_leaves_its_mark_and_can_be_run_again`.

**Cost.** 512 KiB of the target while it is written, and two more syncs of a folder.
