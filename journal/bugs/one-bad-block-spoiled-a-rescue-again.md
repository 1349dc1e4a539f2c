# One bad block on the last disk could still spoil a rescue

Status: fixed

**Found by** a model tester, who damaged each of 129 blocks of metadata in turn.

| Bad block | How it showed | Cause | Now |
|---|---|---|---|
| A page of memory | `status` said that no replica had the files, and advised `init` | A damaged checkpoint was taken for none | It advises the export |
| The root's attributes | `export --snapshot --skip-damaged` failed with "the volume has no inode 0" | Without the list of data folders it walked from `/`, into files that are in no snapshot | It starts from the snapshot's own folders |
| An index block above all inodes | The export wrote nothing, and called "all the rest" whole | Every read goes down from the root | The volume keeps a second copy of those blocks, which the export uses |

**Wrong guesses and failed tries.** Rebuilding the block from its children was dropped on paper. They can be found, and the parent's hash would confirm their order. But a block does not
name its place, and up to 256 files of one size cannot be put in order.

**Cost.** Each checkpoint writes and syncs a file of under 100 KiB. A group gets it at its first checkpoint under the new runtime.

**Test.** `Checkpoint.NoOneBadBlockAboveAllFilesHidesThem`, `test_init_mishaps.py::test_files_beside_damaged_memory_are_not_given_up`, and `test_images.py::test_a_snapshot_is_rescued_without_the_list_of_data_folders`.
