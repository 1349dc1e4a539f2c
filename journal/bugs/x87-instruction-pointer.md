# A server that reads the x87 unit's instruction pointer can diverge

Status: open

**Found by** an independent model tester, once and under faults, as a lead. A simpler case did not diverge.

**How it shows.** `fegetenv` stores the address of the last x87 instruction, and of its operand. A server that sends or saves those bytes differs between replicas. Clients get no contradicting bytes.
A server that only restores the environment from them is not affected, except that `check` may find different memory.

**Cause.** My first guess was the runtime's shortcut that skips reloading the x87 registers, but that compares the pointers too. A small program on plain Linux showed the cause. On an AMD EPYC the pointers
read as zero after a sleep or a signal in 300 of 300 tries, and after a loop with no call in 63 of 300. The processor does not save them, unless an exception is pending. So the host's
scheduler decides what the server reads.

**Tried.** No fix was built. Clearing the pointers at each call, which the runtime does at each switch, cannot help with a preemption between two instructions. `fnstenv` and `fnsave` would have to be
[marked](../processor.md) and emulated. Their bytes are about 48 times as common in other code as those of `cpuid`, which the search's bounds were not made for, and `feclearexcept` would become a trap.

**Test.** `test_the_x87_instruction_pointer_is_the_same_in_every_run` in `tests/cluster/test_processor_gaps.py`, expected to fail. It makes the host step in by a fault in a mapped file.
