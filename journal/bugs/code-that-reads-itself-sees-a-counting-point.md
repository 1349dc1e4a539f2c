# A process that reads its own code after serving sees a counting point

Status: open

**Found by** a model, while fixing the starts.

**How it shows.** A process that has read from a client compares a long loop's code with its file, and finds a jump there. A copy of that code would jump astray. No stock server is known to do either.

**Cause.** A point is a patch, and a page that can be run can be read.

**What was tried.** Starts, forks and constructors [see no point](counting-point-broke-later-starts.md), and a crash drops the points, so a server does not fail again at once. A forked worker that only exits with an error drops none, since sessions often end so. Hiding a patch from readers takes protection keys on all three hosts.

**Test.** `CountingPoints.AreNotSeenByAProcessThatHasServed`, an expected failure.

**Cost.** None.
