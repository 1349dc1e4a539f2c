# Writes into holes parked all of a server's workers

Status: fixed

**Found by** a trace of `bench/table flood-cards`.

**How it showed.** In a flood's first two seconds on full cards, small requests waited 0.7 to 1.5 s, while the server idled for half of the time.

**Cause.** Only blocks that had been written or loaded counted as warm, so a hole was cold. A call that read one, or changed a part of one, parked for a whole commit. Those took 27 to 50 ms, and diod has few workers.
The same guess parked Samba's processes on a table's new part, [with its lock held](crowd-that-begins-at-once-waits.md).

**Fix.** A call goes on if the file's index is warm, and shows that all it lacks is holes. What a mapped file has grown by counts as warm, with its index. The wait is now 110 ms. [The journal](../floods.md#the-workers-were-parked) has the runs.

**Tests.** `ParkedCalls.SpareHolesButNotWhatLiesBetweenThem` and `ParkedFaults.SpareWhatAMappedFileHasJustGrownBy`.

**Cost.** A call that is about to park first looks at the index. If that was wrongly guessed to be warm, the server's thread waits for it.
