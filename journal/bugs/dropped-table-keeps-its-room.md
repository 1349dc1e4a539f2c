# A file that a database has emptied keeps its room

Status: open

**Found by** a model tester.

**How it shows.** On a volume of 256 MiB, PostgreSQL dropped a table of 120 MiB. Loading another of that size failed 15 s later, with 43 MiB in use. It worked after a `CHECKPOINT`, and at once on plain Linux.
SQLite's `wal_checkpoint(TRUNCATE)` left 2 MiB in use on a volume of 64 MiB, and only 13 MiB could be written 70 s later.

**Cause.** An emptied file keeps its room while a descriptor that could save it is open. `RegularFile::follow_emptying` takes any descriptor at position 0 for one, and a database that uses `pwrite` never moves its position.
PostgreSQL's background writer closes its files only after a checkpoint. SQLite empties the file through its own descriptor, and keeps that for as long as the database is open.

**Untried fix.** End the claim once it has gone unused for some seconds. The old version still covers a save that is refused later.

**Test.** `ATableThatADatabaseHasDroppedKeepsNoRoom` in `tests/process/saving_test.cc`, which is expected to fail.
