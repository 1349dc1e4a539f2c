# A part of `data` that was bind-mounted elsewhere stayed stale, and a second group imported it

Status: fixed

**Found by** a model tester.

**How it showed.** A subfolder of `data` was also mounted at `/var/www`. There it kept the files from before `init`, and `doctor` found nothing wrong. A second group on `/var/www` served them.

**Cause.** Only mount points inside `data` were looked at, and covers were found by path.

**Fix.** `init` refuses such a mount without `--accept-stale-files`, and the cover's log and `doctor` name it. `init` also finds another group's cover by any name of its own folders.

Groups in one configuration are compared by all names too, so that needs no cover (`test_a_second_group_does_not_import_what_a_stopped_one_has_changed`).

**Test.** `test_a_part_of_data_that_is_mounted_elsewhere_does_not_pass_for_current` in `tests/cluster/test_cover_leftovers.py`.

**Cost.** None.
