# A server-side copy over a document left zeros on a full volume

Status: fixed

**Found by** a model tester.

**How it showed.** Samba, with `strict allocate`, emptied the document, allocated its length, and got ENOSPC from `copy_file_range`.

**Cause.** Sharing blocks asked for room even where it replaced as many.

**Fix.** It asks only if the file grows.

**Test.** `ACopyOverAsManyBlocksNeedsNoRoom` in `tests/process/saving_test.cc`.

**Cost.** The pool's index may pass the limit, by 0.6% of what is shared.
