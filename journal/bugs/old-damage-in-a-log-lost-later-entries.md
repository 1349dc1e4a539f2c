# One bad byte in an entry that nothing needed lost every later one

Status: fixed

**Found by** a model tester.

**How it showed.** The last disk's log had one bad byte, in an entry from before its checkpoint. `trust` served none of 20 later files, and `export --state --skip-damaged` saved nothing.

**Cause.** A damaged log was cut at its first bad frame, and the export refused any damaged log.

**Fix.** A damaged log is read once more, for the entries in all its intact frames (`log/disk/gleaning.cc`). Those whose checksums chain from the checkpoint are kept, if they end later.
The log still counts as incomplete, so the replica still needs witnesses. `--skip-damaged` replays what is sound, and says that the export may lack later writes.

**Tests.** `Gleaning.OnlyDamageAfterTheCheckpointShortensTheLog`, which spoils each frame in turn, and `test_damage_before_the_checkpoint_costs_no_later_write` in
`tests/cluster/test_recovery_last_copy.py`.

**Cost.** A damaged log is read twice.
