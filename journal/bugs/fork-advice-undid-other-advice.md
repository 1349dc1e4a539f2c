# `MADV_DOFORK` undid `MADV_WIPEONFORK`

Status: fixed

**Found by** an independent model tester, with a server that checks its own memory after random calls.

**How it showed.** A child saw its parent's bytes in a page that was to be wiped. Likewise `MADV_KEEPONFORK` and `MADV_WIPEONFORK` undid `MADV_DONTFORK`. All replicas agreed.

**Cause.** A region had one of three states, where Linux has two independent flags.

**Fix.** They are two bits of the same byte.

**Test.** `Memory.WipingAndDroppingAtAForkAreSetApart`, which differed from Linux before the fix.

**Cost.** None.
