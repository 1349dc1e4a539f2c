# A bad block of a library made one replica diverge
Status: fixed

**Found by** a model tester, as a lead from reading. Another then showed it.

**How it showed.** A server wrote more than 256 KiB from a mapped host file to a file. A copy that had been restored with a bad block elsewhere in that host file reported another digest.

**Cause.** That copy alone pages the file. A write from a paged file goes through a buffer, piece by piece, and each piece enters the digest.

**Fix.** Calls ask whether *any* replica may page the file, which is so for every host file.

**Test.** `LostMapping.ABadBlockOfOneCopyDoesNotShowInWritesFromItsFile` in `tests/process`.

**Cost.** A read or write of a file is copied once more if its buffer lies in a program's or library's initialised data, and each looks its buffer up once more.
