# The alignment-check flag, or the trap flag, ended the server

Status: fixed

**Found** in the project's own notes; an independent model tester reproduced it, and added the trap flag.

**How it showed.** Calls made with the alignment check on ended the server with SIGBUS, at an address in the runtime. That address differs between
replicas, so they diverged too. A program that stepped itself died of SIGTRAP, though it had a handler.

**Cause.** A patched call site jumps into the runtime with the server's flags, and only the direction flag was cleared. With the trap flag, `popf` on the
way back made the runtime's last instructions trap. A signal handler was also entered with that flag set, and `sigreturn` dropped both.

**Fix.** The entry clears the alignment check and the nested-task flag if either is set. A thread with the trap flag is resumed by `iretq`, the one
way to have the first trap come after an instruction of the server's. A step that lands on the runtime's entry is taken for the call that it is.
Signal frames treat both flags as Linux does.

A program that steps through a patched call still sees two or three instructions of the trampoline, the same on every replica.

**Tests.** `Edges.CallsWorkUnderTheAlignmentCheck` and `Edges.AProgramCanStepItselfThroughCalls` in `tests/syscalls/edges_test.cc`.

**Cost.** Two tests and branches in each call; not measured.
