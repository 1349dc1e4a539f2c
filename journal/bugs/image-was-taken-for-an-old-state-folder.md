# An image was taken for a state folder of 0.2.0

Status: fixed

**Found by** a model tester.

**How it showed.** `prefill` and `replica`, given an image as their folder, advised stopping all three replicas for an upgrade.

**Cause.** Both have a volume and no stamps.

**Fix.** An image is named as one, with the command that restores it.

**Test.** `AnImageIsNotTakenForAnOldStateFolder` in `tests/replica/image_as_state_test.cc`.

**Cost.** None.
