# One user's rescued files took all the room for old versions

Status: fixed

**Found by** a model tester.

**How it showed.** While the volume was empty, a user with a quota of 4 MiB had 60 MiB rescued. Once it was full, another user's document was emptied with no version kept.

**Cause.** Her share was measured against the room below the ceiling, which live files take later.

**Fix.** Only the gap between the limit and the ceiling is shared out: an owner is refused once she has half of what the others have left. A file that is emptied with no version kept is named.

**Test.** `HasAnotherUsersVersionHoweverMuchOneHasHadRescued` in `tests/process/rescue_test.cc`.

**Cost.** An owner has less room for rescued files on an empty volume. Her last refusal may take her past her half, by that file's versions.
