# A server read another group's files by the cover's other name

Status: fixed

**Found by.** An independent model tester.

**How it showed.** One group's folder was a bind mount. A command in another group got EREMOTE by that name,
and the live files by the name that it was bound from.

**Cause.** A folder counted as covered only if an original was mounted under the hash of its path.

**Fix.** Every mount of a cover's guard or view is a name of that cover, including a later bind of a folder
inside the view. Asking the file system for its type would have been shorter, but `statfs` waits for a view
that is stopped.

**Test.** `tests/cluster/test_cover_names.py::test_a_server_is_refused_a_cover_by_any_name`.

**Cost.** See [the restore](restore-imports-the-replaced-folder.md).
