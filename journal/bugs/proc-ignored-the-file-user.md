# `/proc` showed more than Linux to a process with two identities

Status: fixed

**Found by** a model tester, who compared calls with Linux.

**How it showed.** Root could read any process's `environ` and `fd` after `setfsuid`, which file servers use to open a path as their client.
And a program that began with different real and effective users stayed dumpable.

**Cause.** Linux guards those two by their mode as well as by the right to trace. The runtime had only the second test. `execve` asked only whether the program was readable.

**Fix.** Both also need the owner's file identity, or a capability that overrides modes. The owner of a process that is not dumpable is root. A program is dumpable only if its real, effective and file identities were one. A second tester found that we had first left out the last.

**Test.** `Users.RootInspectsLessWhileItOpensFilesAsAUser` and `Users.AProgramThatBeginsWithTwoIdentitiesIsClosedToInspection`, beside Linux.

**Cost.** None.
