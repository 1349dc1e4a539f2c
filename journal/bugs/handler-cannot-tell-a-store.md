# A handler of a fault cannot tell a store from a load

Status: fixed

**Found by** a model tester, by comparing with Linux. 0.7.0 has it.

**How it showed.** In a handler's context, `REG_ERR`, `REG_TRAPNO` and `REG_CR2` are always zero. A small server whose write barrier opens a page only for a store aborted at its first one. SBCL and .NET ran rightly, and no stock server is known to need these fields.

**Cause.** `enter_signal_handler` in `runtime/process/signal_frame.cc` never fills `Context::fault`.

**Fix.** Each thread keeps its last fault, as on Linux. The bits for a store and a fetch are the processor's. The bit for a present page differs between replicas, so it follows from the mapping, and the trap's number follows from the signal.

**Test.** `Signal.OfAFaultSaysWhetherItWasAStore`.

**Cost.** None.
