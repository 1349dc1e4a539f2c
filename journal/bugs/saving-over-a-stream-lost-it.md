# Saving over a named stream lost it

Status: fixed, but open where another writer fills the same quota amid the save

**Found by** a model tester.

**How it showed.** Over a quota, with Samba's `streams_xattr`, a document's content was saved and its stream was left empty.

**Cause.** Samba removes the attribute and sets it again, and only content had a claim.

**Fix.** What a `user.*` attribute loses is lent, like the room of a file that has been emptied and closed. So a quota does not keep it from others, even while the file is open. Letting it pass the quota was built first, and [undone](../saving-over.md#how-loans-are-bounded). Counting it until the file is closed has not been tried.

**Test.** `AnAttributeCanBeSavedOver` in `tests/process/saving_test.cc`. `AnOpenSavesAttributeKeepsItsPartOfAQuota` is expected to fail.

**Cost.** None.
