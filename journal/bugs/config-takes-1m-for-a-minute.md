# The configuration takes "1M" for a minute

Status: open

**Found by** a model tester, who followed the manual with the package under three systemds.

**How it showed.** `scrub_interval = "1M"`, meant as a month, passed `doctor`, and the replica made four passes in 130 s. `"30d"` gave one.

**Cause.** `parse_quantity` lowers the unit's case.

**Why it stays.** No fix has been tried, for lack of time. The likely cure is to refuse `M` in a time, as `snapshot schedule --every` does.

**Test.** None yet.
