# `export` left out the server's scratch files

Status: fixed

**Found in** the project's own notes, and shown by an independent model tester: a half-finished upload in `/tmp` was
missing, with a warning and exit 0.

**Cause.** The default paths were `data` alone.

**Fix.** They now include the scratch files and links, under `.scratch`, and `init --image` restores them. Exporting the
whole folder would be simpler, but it holds root's copies of host folders, so an export by another user would fail for
their owners. A tree is restored through the host's folders, so its scratch files must be put back with `exec`.

A client's file named `understudy-state` also stopped a restore from a tree, as a tester saw by reading. The import now
takes it for a replica's state only if a log or a volume lies beside it.

**Tests.** `test_data_folders.py::test_a_backup_has_the_groups_folders_and_its_scratch_files`, and
`HostFetch.OnlyARealStateFolderStopsAnImport`.

**Cost.** Exports are larger by the scratch files.
