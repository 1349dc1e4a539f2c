# One user took all places for rescued files

Status: fixed

**Found by** a model tester.

**How it showed.** A user removed 16,384 attributes of one file, and was then refused a write. Nobody else's version was rescued afterwards, and nothing said so.

**Cause.** Her share was checked once for each refusal, and a file could have any number of versions.

**Fix.** It is checked for each attribute, a file keeps at most 256 versions, and a notice names each file that is left out.

**Test.** `HasAnotherUsersVersionHoweverMuchOneHasHadRescued` in `tests/process/rescue_test.cc`.

**Cost.** A file with over 250 streams loses the oldest values.
