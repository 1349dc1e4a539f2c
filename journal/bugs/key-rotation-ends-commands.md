# Rotating the key, or replacing a machine, ended a running `exec` or `export`

Status: fixed

**Found by.** Two independent model testers.

**How it showed.** `exec` exited with 125 and its command was killed, `export` failed, and an open file in a
view gave EIO.

**Cause.** They dialled again with the key and the addresses that they had read at the start.

**Fix.** Views and exports read the configuration and the key before each dial. `exec` reads them once a
second while any of its links is down.

**Test.** `tests/cluster/test_operations_overlap.py::test_a_command_outlives_keys_and_members` and
`test_an_open_file_in_a_view_outlives_the_key`.

**Cost.** None known.
