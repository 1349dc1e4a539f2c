# A refused append made a whole file pass for the remains of a save

Status: fixed

**Found by** a model tester.

**How it showed.** Over NFS, a client saved a document, was refused an append, and was then refused a longer save. Only the version before the first save was rescued.

**Cause.** What a refused write had left was never kept. Ganesha keeps files open, so the append seemed to belong to the save.

**Fix.** Every emptying keeps a version. Only one that was written exactly like a rescued one is left out.

**Test.** `HasAWholeVersionToWhichAnAppendWasRefused`, `HasNothingTwiceHoweverOftenTheSaveIsTriedAgain` and `TakesNoVersionsForEqualThatDifferInAnyWay` in `tests/process/rescue_test.cc`.

**Cost.** Retries leave two rescued files. If they all differ they leave more, up to a quarter of the room for rescued files.
