# Another user's named pipe in `/tmp` passed for a new file
Status: fixed

**Found by** a model tester, by reading.

**How it showed.** A program that created a file in `/tmp` opened a named pipe that another user had left under that name, and so wrote to her. Debian
refuses that.

**Cause.** Of Debian's protections for sticky folders, `fs.protected_fifos` was missing.

**Fix.** `require_not_planted` covers every kind of file.

**Test.** `PlantedFiles.AnothersNamedPipeIsNotTakenForANewFile` in `tests/process/planted_files_test.cc`.

**Cost.** None.
