# Hard links inside one folder failed while its quota was being counted

Status: fixed

**Found by** a model tester.

**How it showed.** During the count of 80,000 files, about a tenth of a mail server's links gave EXDEV. A rename within a full folder could give EDQUOT.

**Cause.** The count had reached only one end.

**Fix.** A link or a rename first counts the directories above both ends, from the top down.

**Test.** `LinksAndMovesWithinAFolderWorkWhileItIsCounted` in `tests/volume/quotas_test.cc`.

**Cost.** A walk to the root for each, while a count lasts.
