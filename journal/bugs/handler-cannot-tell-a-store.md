# A handler of a fault cannot tell a store from a load

Status: open

**Found by** a model tester, by comparing with Linux. 0.7.0 has it.

**How it shows.** In a handler's context, `REG_ERR`, `REG_TRAPNO` and `REG_CR2` are always zero. A small server whose write barrier opens a page only for a store aborted at its first one. SBCL and .NET ran rightly, and no stock server is known to need these fields.

**Cause.** `enter_signal_handler` in `runtime/process/signal_frame.cc` never fills `Context::fault`.

**A fix to try.** Carry the trap's number and its bits for a store and a fetch with the signal. The bit for a present page differs between replicas, so it must follow from the region.

**Test.** `Signal.OfAFaultSaysWhetherItWasAStore`, an expected failure.
