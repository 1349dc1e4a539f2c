# Patching a call rewrote another instruction
Status: fixed

**Found by** a model tester.

**How it showed.** A program with an inline `syscall` gave and stored wrong sums from its third request on. All replicas agreed.

**Cause.** The five bytes before a `syscall` were taken for a `mov` to `%eax` if they looked like one. `gcc -O2` had put `movq $0,-0x48(%rsp)` there, which ends in the same bytes. `movq $39,%r8` did too.

**Fix.** The search that finds `cpuid` also finds each such `mov`, by following the code from the start of a function. Only those are patched. Its result is saved with the file's mapping, so a restored copy patches alike.
The other shape needs no search, since the trap proves where the `cmp` begins. It is now left alone behind a byte that may be the call's own prefix.

Decoding from 15 places shortly before the call, and asking all runs to agree, needs no tables. It was rejected on paper: one byte of data before a function can lead every run astray.

**Tests.** `Registers.AnInstructionThatEndsLikeAMoveIsLeftAlone` in `tests/syscalls`. `Finder.TellsAMoveBeforeACallFromWhatEndsLikeOne` and `Finder.ProvesEveryMoveBeforeACallInTheCLibrary` in `tests/code`.

**Cost.** It proves 436 such moves in Debian's C library, 33 in its loader, 121 in a static program and 41 in Go's. In each, the only one left is the return from a signal handler, which now traps: 2 µs for each signal.
So does a call in a function that has no unwind information, symbol or direct caller.
