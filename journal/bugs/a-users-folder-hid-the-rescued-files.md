# A user's folder hid the rescued files

Status: fixed

**Found by** a model tester.

**How it showed.** A user made `.snapshots/rescued` before the group had any snapshot. The operator then found that user's files there, and could not reach the real ones.

**Cause.** The name was refused only while the group had something to show under it.

**Fix.** It is always refused at the top of a `data` folder. One that is already stored is named by `status`, at each start and each rescue.

**Test.** `CannotBeHiddenByAFolderOfItsName` in `tests/process/rescue_test.cc`.

**Cost.** A server can no longer make a folder of that name there.
