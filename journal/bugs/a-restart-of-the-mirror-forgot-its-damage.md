# A restart of the mirror cleared its report of damage

Status: fixed

**Found by** a model tester.

**How it showed.** `damaged_blocks` was 0 again, while round 1 could still not be exported. The next pass was 12 hours away.

**Cause.** The time of the last pass was stored, and what it had found was not. Nor was its place among the earlier rounds.

**Fix.** `volume/findings` has both. The check also runs between rounds now, so `--every` no longer delays it.

**Test.** `Rounds.ABlockThatWasSkippedIsOnRecordUntilItTurnsUp` and `EachRead.MayFailWithoutCostingARoundAndAllDamageIsNamed` in `tests/volume/rounds_test.cc`.
