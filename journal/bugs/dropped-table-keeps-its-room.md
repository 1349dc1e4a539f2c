# A file that a database has emptied keeps its room

Status: fixed

**Found by** a model tester.

**How it showed.** On a volume of 256 MiB, PostgreSQL dropped a table of 120 MiB. Loading another of that size failed 15 s later, with 43 MiB in use. It worked after a `CHECKPOINT`, and at once on plain Linux.
SQLite's `wal_checkpoint(TRUNCATE)` left 2 MiB in use on a volume of 64 MiB, and only 13 MiB could be written 70 s later.

**Cause.** An emptied file keeps its room while a descriptor that could save it is open. `RegularFile::follow_emptying` takes any descriptor at position 0 for one, and a database that uses `pwrite` never moves its position.
PostgreSQL's background writer closes its files only after a checkpoint. SQLite empties the file through its own descriptor, and keeps that for as long as the database is open.

**Fix.** Only a descriptor that was opened for the save, and so is unused when the file is emptied, keeps the room until it is closed. One that another process was using keeps none.
Any other keeps it until the file has been unchanged for 10 s, if the old version is kept.

**Test.** `ATableThatADatabaseHasDroppedKeepsNoRoom` and `AnotherProcessThatWasUsingAFileKeepsNoRoomForIt` in `tests/process/saving_test.cc`.

**Cost.** A program that reads a file and saves it through the same descriptor loses its room if it pauses for 10 s, and is rescued if it is then refused. A log that is emptied through its own descriptor, and written without such a pause, still keeps its room.
