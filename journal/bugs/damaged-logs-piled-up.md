# Damaged logs piled up

Status: fixed

**Found by** a model's review of an earlier fix.

**How it showed.** Each start that met a read error set another copy of the log aside, and none went until the replica
had caught up. A disk that fails now and then could fill up first.

**Fix.** Four are kept: the first two and the last two. If one that goes may hold a promise, the second is emptied and left
damaged, so the replica goes on admitting that it may lack something. Refusing to start at a limit was not built, since
damage would then block its own repair.

**Test.** `SetAside.FaultsThatPassDoNotPileUp` and `SetAside.NorDoThoseThatLastAndNoneIsForgotten`.

**Cost.** After five lasting faults in a row, a replica needs its peers even if the disk recovers.
