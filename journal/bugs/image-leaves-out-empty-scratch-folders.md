# An export leaves out empty scratch folders

Status: open

**Found by** an independent model tester, in the new export of scratch files.

**How it shows.** A restored server finds `/tmp/spool/index`, but not the empty `/tmp/spool/incoming`. The export
exited with 0.

**Cause.** `ScratchCensus` in `cli/export_target.cc` lists only files and links.

**Tried.** Nothing yet. It must tell the server's folders from those that only lead to a mount or mirror the host's.

**Test.** `test_an_export_keeps_an_empty_scratch_folder` in `tests/cluster/test_known_issues.py`, an expected failure.
