# The configuration took "1M" for a minute

Status: fixed

**Found by** a model tester, who followed the manual with the package under three systemds.

**How it showed.** `scrub_interval = "1M"`, meant as a month, passed `doctor`, and the replica made four passes in 130 s. `"30d"` gave one.

**Cause.** `parse_quantity` lowers the unit's case. `snapshot schedule --every` had a guard of its own.

**Fix.** That guard has moved into `parse_duration`, so every time is read alike. Reading `M` as a month would have changed a working file's meaning in silence.

**Test.** `Config.AMonthIsNotTakenForAMinute`.
