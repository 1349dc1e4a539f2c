# An `upgrade` that was killed during the save went on from a failed one

Status: fixed

**Found by** a model tester.

**How it showed.** One of three was killed while the server saved, and the save failed. A minute later all three were run again, and exited with 0.

**Cause.** The other two waited for the third, and never looked at the server's end. The old release then forgot it, and an unknown end passed for a good one.

**Fix.** Each run records the end as soon as the primary shows it, good or bad. If a signal is on record and its outcome is not, `upgrade` asks for `--kill`. At first that also held for a signal that an earlier release's `upgrade` had recorded, which never records the outcome. Two tests in the gate showed that.

**Test.** `test_an_upgrade_that_was_killed_during_the_save_asks_how_that_ended` in `tests/cluster/test_upgrade_saves.py`.

**Cost.** After such an interruption it may ask although the save was good.
