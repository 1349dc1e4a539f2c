# A slow save that was begun anew lost its room

Status: fixed

**Found by** a model tester.

**How it showed.** Over a quota, an sftp upload of 20 MiB hung after 65 s and was started again. It failed at 12.5 MiB, with both versions gone.

**Cause.** After a minute with a second cut, the claim shrank to the largest version of that minute, which was the partial one.

**Fix.** The difference is lent. It is dropped only after an hour of such minutes, or five if loans count as used.

**Test.** `ASaveThatIsBegunAnewKeepsItsRoom` in `tests/process/saving_test.cc`.

**Cost.** None.
