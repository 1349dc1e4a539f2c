# `init` dropped `trusted.*` attributes with only a warning

Status: fixed

**Found by.** The project's own notes. An independent model tester reproduced it.

**How it showed.** With a server that is not root, an `init` without `CAP_SYS_ADMIN` exited with 0. The
attributes were missing for `exec --user root` and in every export.

**Cause.** It refused only for a root server, on the idea that nobody else could use them.

**Fix.** It refuses whenever the folders are not empty, unless the loss is accepted. Inside a user namespace
it still only warns: no process there can read such attributes, so there is no other way to run it.

**Test.** `tests/cluster/test_backups.py::test_init_refuses_to_drop_attributes_whoever_the_server_is`.

**Cost.** Whoever runs `init` on another host, or not as root, must add `--accept-lost-attributes`.
