# A second group on the same folder imported the files from before the first

Status: fixed

**Found by** a review, and then reproduced.

**How it showed.** One group was formed, and its server rewrote a file. The folder's cover showed the new text. A second group was formed on that
folder, and served the old text. `init` exited with 0 and no warning.

**Cause.** Several groups may start from one folder, so its files are put back for a group that is yet to be formed. Nothing asked whether they were still current.

**Fix.** `init` finds the other groups that have the folder on the importing host, by the configuration and by the covers there (`cli/init_stale.cc`).
It reads each one's latest checkpoint, and refuses if anything in the folder has changed, or if it cannot tell. An import gives every inode
the same time of birth and of change, so no record is needed, and older volumes can answer too. `--accept-stale-files` is for a folder that is a template.

| Rejected without a try | Why |
|---|---|
| Refuse every second group | Forming groups one by one from an untouched folder is harmless, and the manual describes it |
| Import the first group's current files | It would hand one group's new data to another's users, unasked |
| Compare the two trees | It would read every byte twice |

An independent model tester then stopped a first group that had no cover, and `init` again imported the old files. A warning was tried first, since such a group looks like
one that has never been started. That still served stale files. Now a group counts as new only if all three of its replicas say so, and `init` refuses otherwise.

**Test.** `test_a_second_group_does_not_import_what_the_first_has_changed` in `tests/cluster/test_cover_leftovers.py`, which failed before the fix.
`test_a_second_group_does_not_import_what_a_stopped_one_has_changed` has the stopped group.

**Cost.** One walk over the other group's inodes, up to the first that has changed. A group that came from an image usually counts as changed.
