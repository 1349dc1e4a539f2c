# A backup that restarts while no large frame leaves the primary stalls the group
Status: open

**Found by** `test_it_resigns_too_while_a_backup_could_not_take_over[rebuilding]`, once. That test was then [eased](../eased-tests.md), and a model tester wrote the story below.

**How it shows.** The primary's paths to both backups drop large frames, and it logs a large entry. Alone, that makes it resign, and the backups go on.
If one of them restarts first, no client is served until a path is mended, though all three replicas run and no disk was lost.

**Cause.** A replica that restarts must assume that it had confirmed all that its peers hold. The primary testifies to the end of its log, though it knows that
nobody confirmed the last entry. The backup takes that entry for its floor, and so votes only for the one replica that cannot send it.

**A fix to try.** A leader testifies to the later of its commit and its last inherited entry.

**Test.** `NodeUnsentEntry.IsLeftBehindByABackupThatRestarts` in `tests/log/node_test.cc`, a strict expected failure. `IsLeftBehind` leaves out the restart, and passes.
