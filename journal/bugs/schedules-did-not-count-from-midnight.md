# Schedules did not count from midnight

Status: fixed

**Found by** a model tester.

**How it showed.** `--every 7h` took its snapshots at other hours each day, though the help says that it counts from midnight UTC.

**Cause.** Periods were counted from 1970.

**Fix.** Those of under a day begin anew at each midnight.

**Test.** `AScheduleCountsFromMidnight` in `tests/process/snapshots_test.cc`.

**Cost.** A schedule of 0.5.0 whose interval does not divide a day takes one snapshot early when the runtime changes.
