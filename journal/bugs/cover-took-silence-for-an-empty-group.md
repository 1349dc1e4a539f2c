# A cover showed the stale files while a disk was replaced

Status: fixed. `init` refuses a folder that can bear no trace

**Found by** a model tester.

**How it showed.** A replica's disk was empty, and its host lost the network for some seconds. The files from before `init` came back, and `rsync --delete` replaced a good backup with them.

**Cause.** With an empty state folder, the service took silence to mean that there was no group.

**Fix.** Only `cover --remove` ends a cover. Three empty replicas [did so too at first](init-imported-stale-files-after-all-state-was-lost.md). After a boot, the service's record or files that are set aside are enough to
begin one. Since a wrong cover no longer goes by itself, `cover --remove` and the service's reviews take turns.

A model tester broke that twice. A folder that was empty had nothing set aside, so it now gets the aside folder anyway. And files that `cover --remove` had to leave aside
brought the cover back, so a service that has seen it removed ignores them (`test_an_empty_folder_is_covered_after_a_boot_and_until_it_is_uncovered`).

**Left.** A folder on a read-only mount or a network file system bears no trace. If the record is lost too, it is uncovered from the boot until a replica answers.
Such a host has then nothing that it did not have before `init`, when a cover would take the files from the server that still uses them. A second record elsewhere would help only while its disk survives, and was not tried.
Since 0.7.0, [`init` refuses such a folder](some-stale-files-stayed-in-place.md) unless the operator consents.

**Test.** `test_empty_replicas_do_not_uncover_a_host_that_has_lost_its_state` in `tests/cluster/test_cover.py`.

**Cost.** A restore of a tree cannot skip `cover --remove`.
