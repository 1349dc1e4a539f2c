# A second `upgrade` forgot that the server's save had failed
Status: fixed

**Found by** the gate, on an overloaded machine: `test_an_upgrade_asks_before_it_goes_on_from_a_save_that_failed[0.3.0]` failed once. It looked like an unsteady test, and was a bug.

**How it showed.** The server exited with 3 on its stop signal, and the first `upgrade` refused to go on, as it should. The same command, run again without `--kill`, changed over and exited with 0.
It said only that the old release no longer knew how the server had ended.

**Cause.** Each run asked the old release for the server's last exit. An old replica starts only if its server's program exists, so a stand-in exists until `upgrade` first reaches that replica.
On a slow machine the old primary started the stand-in in that time, and its exit replaced the server's.

**Fix.** The first refusal writes its reason into the upgrade's folder, and later runs repeat it until they get `--kill`, or signal a server that has been started anew.

A run that was itself killed before the server ended had nothing to write down. That has [its own page](an-interrupted-upgrade-went-on-from-a-failed-save.md).

**Test.** `test_a_failed_save_is_remembered_when_the_old_release_has_forgotten_it` in `tests/cluster/test_upgrade_saves.py`. Two tries to force the race itself failed: keeping the stand-in in place lost to the refusal's own speed,
and two of three old replicas form no group. So the test lets the old release make the next start.
`test_an_upgrade_that_looks_late_remembers_a_failed_save` does force it, by holding back the old `status` until the stand-in has started. Without the fix it fails for both 0.3.0 and 0.4.0.
