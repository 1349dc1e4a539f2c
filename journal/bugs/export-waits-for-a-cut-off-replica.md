# Exports and views waited for a replica that was cut off

Status: fixed

**Found by** an independent model tester.

**How it showed.** One backup could reach the operator but not its peers. `export` gave up, and a view gave EIO.

**Cause.** A replica that hears nothing has no lag. It had the older checkpoint, so it was chosen, and
stayed the choice because its checkpoint never got newer.

**Fix.** A source must have a primary, as well as [a working disk](stuck-disk-chosen-as-source.md). A reader
that waits for a checkpoint asks that again at each poll, and moves to a better replica.

**Test.** `test_an_export_passes_over_a_backup_that_is_cut_off` in
`tests/cluster/test_recovery_last_copy.py`, which fails on 0.3.0.

**Cost.** None.
