# A server that reads the x87 unit's instruction pointer could diverge

Status: fixed

**Found by** an independent model tester, once and under faults, as a lead. A simpler case did not diverge.

**How it showed.** `fegetenv` stores the address of the last x87 instruction, and of its operand. A server that sends or saves those bytes differs between replicas. Clients get no contradicting bytes.
A server that only restores the environment from them is not affected, except that `check` may find different memory.

**Cause.** My first guess was the runtime's shortcut that skips reloading the x87 registers, but that compares the pointers too. A small program on plain Linux showed the cause. On an AMD EPYC the pointers
read as zero after a sleep or a signal in 300 of 300 tries, and after a loop with no call in 63 of 300. The processor does not save them, unless an exception is pending. So the host's
scheduler decides what the server reads.

**Fix.** Clearing the pointers at each call cannot help with a preemption between two instructions. So `fnstenv` and `fnsave` are [marked](../../src/runtime/code/README.md). The runtime runs the real instruction on the
thread's registers, and stores the result with both pointers zero, on every processor.

Their bytes are far more common in other code than those of `cpuid`. They are therefore searched last, so that they cannot use up the search's bounds, and only in functions with unwind information.
That finds all 27 in `libm` and all 5 in `libc`. One in generated code, or in assembly language without those tables, still reads the processor's own.

**Tests.** `test_the_x87_instruction_pointer_is_the_same_in_every_run` in `tests/cluster/test_check.py`, which makes the host step in by a fault in a mapped file, and `Processor.StoresItsX87StateWithoutPointers`, which compares the rest of the state with Linux's.

**Cost.** `fegetenv`, `feclearexcept` and their like take a trap, as `rdtsc` does. The search of a file takes 43 ms of processor time for Node instead of 21, 3.0 ms for Python instead of 0.6, and 1.9 ms for `libc` instead of 0.2.
