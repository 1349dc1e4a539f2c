# Saving over a named stream lost it

Status: fixed

**Found by** a model tester.

**How it showed.** Over a quota, with Samba's `streams_xattr`, a document's content was saved and its stream was left empty.

**Cause.** Samba removes the attribute and sets it again, and only content had a claim.

**Fix.** What a `user.*` attribute loses is lent, like the room of a file that has been emptied. Quotas count it while the file is open.

**Wrong guesses and failed tries.** Letting it pass the quota was built first, and [undone](../saving-over.md#how-loans-are-bounded). Quotas then did not count it at all, and a model tester's second writer took it amid the save.

**Test.** `AnAttributeCanBeSavedOver` and `AnOpenSavesAttributeKeepsItsPartOfAQuota` in `tests/process/saving_test.cc`.

**Cost.** Removing an open file's attribute frees its part of a quota only after a minute or two.
