# Samba's attribute took the room of a document that was saved at the quota

Status: fixed

**Found by** a model tester.

**How it showed.** Saving as many bytes over an imported file failed one block short.

**Cause.** Samba sets `user.DOSATTRIB` after it has emptied the file, and that took one of the freed blocks.

**Fix.** Only content can use a claim. The attribute gets EDQUOT, and Samba goes on without it.

**Wrong guesses and failed tries.** Counting no block for small attributes was not built. Each takes a block of the volume, which would then count for nobody.

**Test.** `WayToSave` in `tests/process/saving_test.cc`.

**Cost.** Such a file gets its archive bit only at a later save.
