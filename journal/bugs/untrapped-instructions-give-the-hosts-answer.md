# Some instructions give the host's answer
Status: open

**Found** in the project's own notes.

**How it shows.** A server that uses such an answer makes the replicas diverge if theirs differ. Clients get no contradicting bytes, but a crash may then stall the group.

**Cause.** No setting of Linux makes these fault for a process. So the runtime can catch one only by changing its bytes, by stepping through its page, or by a hardware breakpoint.

| Where | Why it stays |
|---|---|
| `xsave`, `xbegin`, `fnstenv`, `xgetbv`, `lsl`, `sgdt`, `sidt` or a late `cpuid`, in generated code | Nothing tells such code from data, so changed bytes could be wrong data. Stepping for three bytes [stopped stock servers](constant-like-rdrand-stops-the-server.md), and most of these have two. [Breakpoints were tried](rdrand-in-generated-code.md), and run out |
| `rcpps` and the x87 transcendentals, on mixed vendors | They could be marked in programs. But they lie in inner loops, where a trap costs a thousand times the instruction. Not tried |

**Fixed in programs and libraries.** `sgdt` and `sidt` are marked there, and answered with the constants that Linux gives under UMIP. `ItsDescriptorTablesAreTheSameOnEveryHost` checks that.

A whole fix would translate all of the server's code, and not run it as it is.

**Test.** `test_generated_code_sees_only_core_zero` in `tests/cluster/test_processor_gaps.py`, an expected failure.
