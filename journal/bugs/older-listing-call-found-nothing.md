# `getdents` listed nothing

Status: fixed

**Found by** an independent model tester.

**How it showed.** The call gave ENOSYS. Before 2.28 glibc's `readdir` used it, so a static program of that age that ignores `errno` took every folder for empty.

**Cause.** Only `getdents64` was provided.

**Fix.** Both share one listing. Their records have the same length, and differ only in where the type stands.

**Test.** `Path.TheOlderListingCallPutsEachTypeLast`, which compares with Linux, and failed before the fix.

**Cost.** None.
