# A thread that waits in a loop with no call and no `pause` freezes the server

Status: open

**Found** in the project's own notes.

**How it shows.** `while (!flag) {}`, where another thread is to set the flag, never ends, and nobody is answered. `status` names the thread, and
`restart --force` kills the server. No byte is wrong.

**Cause.** Threads change only at calls and at [marked `pause` instructions](spin-lock-freezes-the-server.md). Every replica must change at the same
instruction, and a timer lands on a different one on each.

**What was considered,** and not built. Counting branches, as rr does, needs performance counters that many virtual machines lack. A loop whose registers and memory repeat
could yield at its lowest address, whenever each replica notices it. But proving that memory repeats needs every store decoded or caught, and a loop that counts its turns would still hang.

**Test.** `test_a_thread_may_wait_for_another_in_a_bare_loop` in `tests/cluster/test_processor_gaps.py`, expected to fail.
