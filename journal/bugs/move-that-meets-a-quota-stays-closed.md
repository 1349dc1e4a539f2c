# A folder's move that met a quota left it closed

Status: fixed

**Found by** a model tester.

**How it showed.** The switch failed with "Disk quota exceeded". The folder stayed closed, the command did not say so, and running it again ended the same way.

**Cause.** The switch lay outside the code that opens the folder again, even when its failure was certain.

**Fix.** [The room is checked first](move-overfills-a-quota.md). If the target still refuses the switch, the folder is opened again. A failure after the switch says who has the folder, and that clients wait.

**Test.** `test_a_folder_stays_open_where_it_is_unless_the_quotas_there_have_room` in `tests/cluster/test_folder_move_counts.py`.

**Cost.** None.
