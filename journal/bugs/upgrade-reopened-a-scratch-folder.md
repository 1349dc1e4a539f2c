# An upgrade gave a scratch folder back to the host's owner and mode
Status: fixed

**Found by** an independent model tester.

**How it showed.** The server had made a folder of the host's under `/var/tmp` its own, with mode 0700. After `upgrade` it was root's 0755.

**Cause.** The old releases' volumes do not record the host's last permissions, so the first look was taken for a change on the host.
The same after `init --image` had already been fixed, by that record.

**Fix.** A directory with no record keeps its permissions at the first look, and follows the host's later changes.

**Test.** `test_an_upgrade_keeps_a_scratch_folder_closed` in `tests/cluster/test_data_folder_changes.py`.

**Cost.** A change that the host makes to such a folder during the upgrade is not passed on.
