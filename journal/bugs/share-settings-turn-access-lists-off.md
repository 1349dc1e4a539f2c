# Previous Versions in a namespace turned its access lists and streams off

Status: fixed

**Found by** a model tester.

**How it showed.** With `vfs objects = shadow_copy2` in `share_settings`, a user deleted a file that its list denied him, and streams could not be read.

**Cause.** The operator's line came last, and replaced the namespace's own.

**Fix.** Such a line gets the two modules that it lacks. Lines that would replace the share's path, its links or the folders of Samba's tables are refused. So is a move, if a module keeps lists or streams outside the files. `{group}` is filled in, which `shadow:mountpoint` needs.

**Test.** `Settings` in `tests/shares/shares_test.cc`.

**Cost.** None.
