# A far copy or an image lacked the latest quotas and schedules

Status: fixed

**Found by** a model tester.

**How it showed.** After `quota set`, `quota remove` or `snapshot schedule`, and no change to a file, the next round of the far copy and the next image had the earlier settings under a later time.

**Cause.** A copy takes the last checkpoint if the volume has not changed since. The count of changes covered its blocks, and three places that change its snapshots. Quotas and schedules are in its header, and nothing counted them.

**Fix.** Both can be changed only through `volume::Counted`, which counts.

**Test.** `QuotasAndSchedulesCountAsChanges` in `tests/volume/snapshots_test.cc`.

**Cost.** A copy after such a command waits for a new checkpoint.
