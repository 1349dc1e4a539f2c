# One bad byte in the log's label lost the whole log
Status: fixed

**Found by** a model tester, on the real programs.

**How it showed.** On a last disk, a rescue export lacked every write since the checkpoint, and `trust` took the replica for empty.

**Cause.** Only the label was asked for the salt, without which no sector can be checked.

**Fix.** The salt is taken from the first sector of a segment, if that sector's checksum agrees. The log still counts as damaged, and is copied whole.

**Tests.** `ADamagedLabelCostsNoEntry` in `tests/log`. It replaces a test that expected an empty log.

**Cost.** None.
