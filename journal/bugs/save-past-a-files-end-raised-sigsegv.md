# `xsave` past the end of a mapped file raised SIGSEGV instead of SIGBUS

Status: fixed

**Found by** an independent model tester, who compared the runtime's saves with the processor's. No stock server was seen to suffer.

**Cause.** The runtime [stores for the server](xsave-header-depends-on-the-host.md), and took every place that it could not write for a protected one.

**Fix.** A place that is mapped for writing and cannot be written has no room in its file, and raises SIGBUS. That covers `fnstenv` and `fnsave` too.

**Test.** `Processor.SavingFaultsWhereTheRealInstructionWould`, which failed before.

**Cost.** None.
