# A view of one path opened what a closed folder above it guarded

Status: fixed

**Found by.** An independent model tester.

**How it showed.** Root mounted a folder inside a home of mode 0700 with `--path`. Every user of the host
could read it.

**Cause.** The kernel applies only the permissions of what the view shows.

**Fix.** The view itself checks each caller against the folders above its top, when a name in the top is
looked up or the top is listed. The kernel is told not to remember those names, since its cache serves all
users. That keeps the top's own mode for backups, lets the owner in, and follows later changes, which leaving
out `allow_other` would not.

**Test.** `tests/cluster/test_mount_guards.py::test_the_folders_above_a_views_top_still_guard_it`.

**Cost.** Under a closed folder, one more call for each path that is opened. Not measured.
