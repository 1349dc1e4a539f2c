# A tight loop in a large program at a fixed address gets no counting point

Status: fixed

**Found by** a model tester, from another's reading. 0.7.0 has it.

**How it showed.** A forking server in plain C, linked with `-no-pie`, has 8 MiB of code before a loop of short instructions. A request that ran it for 15 s held everyone up, and its worker was killed at `computation_limit`. Linked as position-independent, it was answered.

**Cause.** Where an instruction begins within a patch, that byte of the jump must be `int3`. For the jump's fourth byte this puts the trampoline over 3 MiB below the site, and for its fifth over 800 MiB.
Below such a program only 4 MiB are free, so `place_trampoline` in `runtime/memory/counting.cc` found no place, and `choose_counting_point` passed over every site.

**Fix.** A trampoline may lie above its site too. For the fifth byte the jump then uses an opcode that 64-bit code does not have. If the heap grows into the trampoline, the patch is made again elsewhere.

**Test.** `CountingPoints.ALoopFarIntoAProgramAtAFixedAddressGetsOne`.

**Cost.** None.
