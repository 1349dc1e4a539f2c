# Saving over a named stream lost it

Status: fixed

**Found by** a model tester.

**How it showed.** Over a quota, with Samba's `streams_xattr`, a document's content was saved and its stream was left empty.

**Cause.** Samba removes the attribute and sets it again, and only content had a claim.

**Fix.** What a `user.*` attribute loses is lent, like the room of a file that has been emptied and closed.

**Test.** `AnAttributeCanBeSavedOver` in `tests/process/saving_test.cc`.

**Cost.** None.
