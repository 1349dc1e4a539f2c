# A clone of a cold file had the new content, cut to the old length

Status: fixed

**Found by** a model tester.

**How it showed.** One thread cloned a file while another saved twice as much over it. The clone was what the source had never been.

**Cause.** The length was fixed before the call first waited for the disk, and the source was frozen only afterwards. A source with no name was never frozen.

**Fix.** The call remembers nothing until it has copied something. Any source is frozen then.

**Test.** `ACloneThatWaitsForTheDiskIsOfOneMoment` in `tests/process/copies_test.cc`.

**Cost.** None.
