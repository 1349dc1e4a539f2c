# A cover of the old release outlived the upgrade, and a new setting blinded it

Status: fixed

**Found by** a model tester.

**How it showed.** After a roll and a new setting, a folder that was added to `data` was never covered. `tar` saved it as empty, and exited with 0.

**Cause.** Nothing restarted the cover service, and the old program refused the whole file for its new setting. A mirror did the same.

**Fix.** Installing the package restarts covers and mirrors. They carry no connection. `roll` would have missed a far machine, a host whose replica has moved, and any roll with a command of its own.

**Test.** `test_a_boot_starts_the_covers_and_an_upgrade_restarts_them` in `tests/cluster/test_operations_package.py`.

**Cost.** A backup job that reads a cover while the package is installed fails.
