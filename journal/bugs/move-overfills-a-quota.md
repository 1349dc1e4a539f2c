# A folder's move overfilled the quota of the other group's share

Status: fixed

**Found by** a model tester.

**How it showed.** A folder of 5 MiB moved into a share with a quota of 4 MiB. The command succeeded, and that group's users could add nothing.

**Cause.** Room was judged in `state`, where the copy is made. It comes under the share's quota only at the switch.

**Fix.** Before each pass, the folder's count is compared with the room in each quota that it will come under, less a sixteenth. Before closing, no owner of its files may be over a user's quota there.

**Test.** `test_a_folder_stays_open_where_it_is_unless_the_quotas_there_have_room` in `tests/cluster/test_folder_move_counts.py`.

**Cost.** A few more questions to the target.
