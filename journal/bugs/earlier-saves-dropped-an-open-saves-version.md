# Earlier saves dropped the version of an open save

Status: fixed

**Found by** a model tester.

**How it showed.** A document of 20 MiB was trimmed and saved three times on a full volume of 64 MiB. Its fourth save was refused, and nothing was rescued or logged.

**Cause.** When room was short, all of a file's versions were forgotten together, open saves' too, and the lowest inode went first.

**Fix.** One version goes at a time, in [one order](../evicting-old-versions.md). A refusal that finds one gone names the file.

**Test.** `HasTheLatestOfMoreVersionsThanThereIsRoomFor`, `HasTheVersionOfAnOpenSaveBesideAnotherUsersEmptiedFiles` and `RandomSaves` in `tests/process/rescue_test.cc`.

**Cost.** None.
