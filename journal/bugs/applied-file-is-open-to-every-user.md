# Every user of a fleet's machines can read the applied file

Status: open

**Found by** a model tester.

**How it shows.** A file of mode 600 had a password in a group's `environment`. After `apply`, the user `nobody` read it from a machine's `.machine/applied`.

**Cause.** `MachineFolder::store` gives the file mode 644, because the service is root's and the replicas are not. The packaged unit leaves the folders above it open.

**How to avoid it.** Keep passwords out of `environment` and `command`. Put them in a file that only the server's user can read, in a `data` folder.

**Test.** `test_a_machine_keeps_a_closed_file_closed` in `tests/cluster/test_known_issues_tools.py`, an expected failure.
