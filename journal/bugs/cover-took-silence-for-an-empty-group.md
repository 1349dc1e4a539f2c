# A cover showed the stale files while a disk was replaced

Status: fixed

**Found by** a model tester.

**How it showed.** A replica's disk was empty, and its host lost the network for some seconds. The files from before `init` came back, and `rsync --delete` replaced a good backup with them.

**Cause.** With an empty state folder, the service took silence to mean that there was no group.

**Fix.** Only three replicas that answer that they are empty, or `cover --remove`, end a cover. After a boot, the service's record or files that are set aside are enough to
begin one. Since a wrong cover no longer goes by itself, `cover --remove` and the service's reviews take turns.

**Test.** `test_only_three_empty_replicas_uncover_a_host_that_has_lost_its_state` in `tests/cluster/test_cover.py`.

**Cost.** A restore of a tree cannot skip `cover --remove`.
