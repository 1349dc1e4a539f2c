# Seeking in a snapshot of a once-sparse file held every client
Status: fixed

**Found by** a model tester.

**How it showed.** `cp -a` of 12 GiB from under 54 snapshots stopped all clients for 8 to 11 s.

**Cause.** A version has a link for each block of a hole that was filled later. The search for data passed them one by one, and asked every layer each time.

**Fix.** It passes 256 at a time, and reads only the layers that have some of them. So does the search for a hole.
Stopping early and reporting data there was rejected on paper: `SEEK_HOLE` would then name the same offset, and a caller may take that for an error. So one call still reads the index of the whole hole.

**Test.** `FilledHoles.ArePassedSoonerThanTheyWereFilled` in `tests/volume`.

**Cost.** None.
