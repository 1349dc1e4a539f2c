# Of two edits of one applied file, one was lost

Status: fixed

**Found by** a model tester.

**How it showed.** Two operators each ran `apply --show`, edited and applied. Both succeeded, and a closed port was open again.

**Cause.** `apply` took the file that it found at its own start for the base.

**Fix.** `--show` prints a setting that names the text, and `apply` refuses a file that began from another. It is no comment, since tools that edit TOML drop those. It names the text and not the number, which every `init` raises. `apply` renews it in the operator's copy, so that one can be edited again.

**Test.** `test_an_edit_is_refused_if_it_would_undo_another` in `tests/cluster/test_machines.py`.

**Cost.** To go back to a saved file, take that line out. 0.7.0 refuses it in a node's own file.
