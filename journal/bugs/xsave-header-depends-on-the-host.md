# What `xsave` stored depended on the host's signals, and nothing compared a group's processors

Status: fixed

**Found by** an independent model tester, on an Intel Xeon. No stock server was seen to suffer.

**How it showed.** A server that sent the header of an XSAVE area diverged after a restore. glibc's lazy binding leaves such a header on the stack.

**Cause.** A processor may call a part that holds zeros used or unused. Intel's call SSE unused after `vzeroall`, until a signal returns. The runtime serves mapped pages by signals, at times that differ between replicas.
The area also shows the host in other ways: the mask of MXCSR's bits is 0x2ffff on AMD and 0xffff on Intel, and XSAVEC records which parts the host has. So a checkpoint that was taken
while glibc bound a function could not have gone on where AVX-512 is missing.

**Fix.** `fxsave`, `xsave`, `xsaveopt` and `xsavec` are [marked](../../src/runtime/code/README.md), and the runtime stores what follows from the thread's registers. `xrstor` stays the processor's own.

| Option | Why it lost |
|---|---|
| Put the processor's record of unused parts back after each signal | The kernel also reloads the registers when it switches tasks, and the manual promises nothing |
| Store only what `xgetbv` shows | A program built for AVX-512 would lose its arguments when glibc binds a function |
| Show no XSAVE, so that glibc uses `fxsave` | AVX cannot be offered without it |

`xbegin`, `tpause`, `umwait`, `mwaitx`, `rdpru` and the protection keys' instructions showed the host's timing or state, to a program that did not ask for them. They are marked too, and raise SIGILL as the
profile implies. `xtest` is left alone: outside a transaction it has one answer, and glibc has it in many string functions, whose pages would all become private.

**Unlike processors.** `rcpps` and the x87 transcendentals are too common and too quick to trap. Refusing mixed groups would stop servers that never use them, and that 0.4.0 ran. So each replica hashes 28,672
such results, and `status` and `doctor` say when members differ in that, in vendor or in AVX-512.

**Tests.** `Processor.WhatItSavesFollowsFromTheRegistersAlone` and `Processor.LacksWhatWouldShowTheHostsTiming` failed before, on AMD. `Registers.ComeBackFromASaveAsItsMaskSays` and its neighbour hand the result to the real
`xrstor`, and compare with Linux for each mask. `CpuKind.*` has the message. Nothing was run on Intel, or on a group that really mixes processors.

**What is left.** Generated code is not marked, so an `xsave` there is the host's own.

**Cost.** One trap for each function that glibc binds lazily: 89 in Python's start, and 106 in Node's. libc has ten marked pages instead of eight, and the loader four instead of three. Searching Node takes 42 ms, as before.
