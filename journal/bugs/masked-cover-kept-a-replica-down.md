# A masked cover kept a fleet's replica from starting

Status: fixed

**Found by** a model tester.

**How it showed.** After the manual's recipe for uncovering a folder, `create` timed out.

**Cause.** One call of `systemctl` enabled both units, and failed as a whole.

**Fix.** The cover has its own call, whose failure is a warning.

**Test.** `test_with_systemd_it_enables_and_disables_the_packaged_units` in `tests/cluster/test_machines.py`.

**Cost.** None.
