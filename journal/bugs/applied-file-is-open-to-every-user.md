# Every user of a fleet's machines can read the applied file

Status: fixed

**Found by** a model tester.

**How it showed.** A file of mode 600 had a password in a group's `environment`. After `apply`, the user `nobody` read it from a machine's `.machine/applied`.

**Cause.** `MachineFolder::store` gives the file mode 644, because the service is root's and the replicas are not. The packaged unit leaves the folders above it open.

**Fix.** The file is closed to [all who cannot read the key](placed-replica-needs-its-capability.md), and a service that starts closes one that 0.7.0 wrote.

**Test.** `test_a_machine_keeps_a_closed_file_closed` in `tests/cluster/test_machines.py`.

**Cost.** None.
