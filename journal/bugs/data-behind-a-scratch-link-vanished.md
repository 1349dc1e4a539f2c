# A `data` folder that was named by a link in a scratch folder turned empty after a failover

Status: fixed

**Found by** a model tester, in 6 runs of 6, and in 0.5.0 too. The link lay under `/var/tmp`, and only on the first host. After its crash the server got ENOENT for saved files.
Where the new host had a plain folder of that name, writes went into scratch, and were missing after the next `restart`.

**Cause.** The names on the way to a mount are pinned, so that no host can take them away. A host's link that shows through a scratch folder was not.

**Fix.** It is pinned too, with the folders above it.

**Test.** `test_data_folders.py::test_a_link_in_a_scratch_folder_leads_to_data_though_the_host_loses_it`.
