# A revoked host file stayed readable if a folder above it was swapped

Status: fixed

**Found by** a model tester, in 7 runs of 7, and in 0.5.0 too. The server had read `conf/keys/alice`. During an outage, or just before a change of primary, the operator renamed another tree to `conf`. The server went on reading the key until a `reload`.

**Cause.** A new primary keeps a remembered file that it lacks, unless it may have lost it. `may_have_lost` asked only the nearest folder, whose change time a rename higher up leaves alone.

**Fix.** It asks every folder up to the root. A rename moves the change times of both the folder and its parent, so one busy folder alone does not count.

**Cost.** New files in two neighbouring higher folders look like a rename, as a second model tester showed. A new primary then drops a file that only the old host had.
Comparing a folder's two times would tell them apart, but would miss one that was swapped and then written to, and so keep a revoked key.

A mount or an unmount moves no change time. So a replica also compares the mount table with the one that it last saw, and a change on the way to a file counts as recent when it is first noticed.

**Left.** A mount that comes or goes while the replica's process is not running is missed.

**Test.** `Recheck.AFileIsLostWithAHigherFolderThatWasSwapped` and `Recheck.AFileIsLostWithAMountThatCameOrWentAboveIt`.
