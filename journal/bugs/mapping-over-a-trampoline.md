# Mapping over a trampoline killed the server

Status: fixed

**Found by** a model tester.

**How it showed.** A server unmapped its cache, and later mapped it again at the same address. Its next `strlen` got SIGSEGV.

**Cause.** A trampoline had been put into the hole, and nothing knew that a jump led there. Calls' trampolines had the same flaw, and `mprotect` left a jump for the server to overwrite in part.

**Fix.** Each address space has one table of its patches, and undoes those that a change of mappings touches. Trampolines also make way for a hint, for `MAP_FIXED_NOREPLACE`, and for growth.

**Test.** `RandomMappings` in `tests/process/counting_test.cc` puts points on every instruction, makes random calls on mappings, and compares the results with Linux's.

**Cost.** About 100 bytes for each patch, which relatives share until they differ.
