# A counting point behind a `lock` prefix killed the server

Status: fixed

**Found by** a model tester.

**How it showed.** Code that sometimes jumps past a `lock` got SIGILL when it next did not, also after each restart.

**Cause.** The site began where the trace had entered the instruction, so the prefix came to stand before a jump.

**Fix.** No site may follow that byte.

**Test.** The loop `locked` in `tests/process/counting_test.cc`.

**Cost.** None.
