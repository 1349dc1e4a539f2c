# A folder that had left `data` gave EREMOTE while its cover was being removed

Status: fixed

**Found by** the gate, where `test_covers_follow_the_folders_that_the_server_has` once read an empty answer. A model tester traced it.

**How it showed.** After a `restart` that dropped a folder, the server's first `open` of a host file there failed at once with EREMOTE. The test's server died of that.

**Cause.** The replica waited for the cover to go only if its view was still mounted. But the view, the guard and the original go one after another.
A read that was waiting could fail too, since `original_of` looks twice and could miss both the guard and the original. And the replica waited only for a cover of its own name, though the cover service also takes over those of the group's other replicas.

**Fix.** The replica waits until the folder has neither a guard of its group nor an original. It looks for them in the order in which they go.

**Test.** `test_a_dropped_folder_is_awaited_at_each_step_of_its_uncovering` in `tests/cluster/test_cover.py`.

**Cost.** While the cover service is stopped, a dropped folder is refused after 3 s, and no longer at once.
