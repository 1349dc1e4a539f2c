# A database that was shrunk held its old room for good

Status: fixed

**Found by** a model tester.

**How it showed.** After SQLite's `VACUUM`, 12 KiB counted as 38 MiB for as long as a row was updated each minute. A daemon's output over its old log did the same. No release had it.

**Cause.** Any write renewed a claim.

**Fix.** Only an emptied file's claim is renewed, and only while it regains a thousandth of its size, or 1 MiB, in each minute.

**Test.** `ATrimmedDatabaseOrAQuietLogDoesNotKeepItsRoom` in `tests/process/saving_test.cc`.

**Cost.** A daemon that logs faster than that over its old log still keeps that log's room until it has regained it.
