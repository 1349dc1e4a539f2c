# Forks could take the memory that a checkpoint needs

Status: fixed

**Found by** reading. The kill that could follow was never shown.

**Cause.** A fork counted as a small object, and so was allowed until the machines were three quarters full. But each copies page tables, and a cut copies them all again.

**Fix.** Once the server uses half, a process with seven or more relatives cannot fork. Smaller families still can, so that Redis saves.

**Test.** `Limits.ForksLeaveACheckpointItsHalfButAServerCanStillSave`.

**Cost.** A forking server is refused sooner, at a point where its child could map no memory anyway.
