# A moved hard link counted for the wrong quota for good

Status: fixed

**Found by** a model tester.

**How it showed.** One of a file's two names was moved into a folder with a limit, and removed there. The empty folder then gave EDQUOT.

**Cause.** A file counts for the folder of its latest name. `link` refused to cross a limit, but `rename` did not.

**Fix.** One function checks both. It also refuses a directory that holds only some of a file's names. A file that is left with one name is counted there when it is looked up. All are counted again when a folder's limit is set again, and once after 0.5.0.

**Wrong guesses and failed tries.** A directory of over 4,096 names is not searched, since that would hold up the server. Refusing to move it, as XFS does, would have undone a documented use.

**Test.** `OneOfSeveralNamesDoesNotCrossAFoldersLimit` in `tests/process/quotas_test.cc`. `AFileThatIsLeftWithItsOtherNameIsCountedThereOnceItIsFound` in `tests/volume/quotas_test.cc`.

**Cost.** `mv` copies such a file.
