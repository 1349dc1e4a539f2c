# One slow request broke every later start of Node, or of Go in FIPS mode

Status: fixed

**Found by** two model testers.

**How it showed.** After one slow search, each new Node process died of SIGSEGV once it compiled such a search. After one large checksum, a Go server in FIPS mode failed its self-test at every start. No `restart` cured either.

**Cause.** Each process got all counting points before its first instruction. V8 then copied its built-ins with a relative jump in them, and Go checksummed that jump. V8 would rather map its file again, but `/proc/self/maps` did not name the file's device.

**Fix.** Each process begins with no point, and [gets them later](../counting-points.md#who-gets-a-point). `/proc/self/maps` has the true device. The points of a process that crashes are dropped.

**Test.** `CountingPoints.AreNotSeenByAProgramOrAForkAsItStarts`, `AreDroppedOnceAProcessThatHadThemHasCrashed` and `NeedNotBeCopiedSinceMapsNameEachFileAsStatDoes`.

**Cost.** A program that reads from no client repeats its first run at each start, with a replay if that passes 5 s. Each forked session makes its own patches, and so copies a page for each point.
