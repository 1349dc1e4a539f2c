# One bad block on the last disk could still spoil a rescue

Status: fixed in part

**Found by** a model tester, who damaged each of 129 blocks of metadata in turn.

| Bad block | How it showed | Cause | Now |
|---|---|---|---|
| A page of memory | `status` said that no replica had the files, and advised `init` | A damaged checkpoint was taken for none | It advises the export |
| The root's attributes | `export --snapshot --skip-damaged` failed with "the volume has no inode 0" | Without the list of data folders it walked from `/`, into files that are in no snapshot | It starts from the snapshot's own folders |
| An index block above all inodes | The export wrote nothing, and called "all the rest" whole | Every read goes down from the root | It says that no file could be rescued |

**Left.** In the last case the files' blocks are sound, and no command gets them out. An index block names its height and its children, but not its own place. So a search would have to tell the roots of
the surviving subtrees apart by their content. That has not been tried.

**Test.** `test_init_mishaps.py::test_files_beside_damaged_memory_are_not_given_up`, and `test_images.py::test_a_snapshot_is_rescued_without_the_list_of_data_folders`.
