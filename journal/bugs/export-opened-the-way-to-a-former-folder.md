# `export --path` of a folder that had left `data` opened the folders above it
Status: fixed

**Found by** an independent model tester.

**How it showed.** `alice` was 0700, and `alice/app` left `data`. Its export had `alice` as root's 0755.

**Cause.** Guards were looked up only above the present data folders.

**Fix.** They are looked up above the former ones too.

**Test.** `test_an_export_guards_a_folder_that_has_left` in `tests/cluster/test_data_folder_changes.py`.

**Cost.** None.
