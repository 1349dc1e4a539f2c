# Testing the processor's fixes

An independent model tester read the fixes for [XSAVE's size](bugs/xsave-overruns-its-area.md), [its header](bugs/xsave-header-depends-on-the-host.md), [the model](bugs/shown-model-lacks-its-instructions.md) and
[`rdrand`](bugs/rdrand-in-generated-code.md), and tried them. All ran on one Zen 5 at a load average of 60 to 110, so times are rough. Nothing ran on Intel or under qemu.

## What broke

- [A constant with the bytes of `rdrand` or `cpuid` stopped Node, Java and PHP](bugs/constant-like-rdrand-stops-the-server.md). Counting how seldom compilers emit those bytes had suggested that it could wait. But a program's constants are not random,
  and the result was an outage, not a delay. Generating 600 methods with such constants found two older causes behind the first.
- [`xsave` past a file's end raised the wrong signal](bugs/save-past-a-files-end-raised-sigsegv.md).

## What held

| Tried | Result |
|---|---|
| Seven forms of save, eight masks and eleven kinds of operand, against the processor: 616 areas. The operands had every form of address, `%fs`, a mapped file and shared code | The same, but for the x87 pointers and the mask of MXCSR, which are meant to differ. The harness did not leave those out for the operand in shared code, so that one shows only that the store works |
| Eleven faulting or nearly faulting saves | The same signal, code and page, but for the bug above and an address that is not canonical, which gets `SEGV_MAPERR` for `SI_KERNEL` |
| Where the new marks fall in this machine's programs and libraries | 58 places, all in glibc, static programs, `libitm`, `libomp` and `llvm-exegesis`. None in a file that has no use for them |
| The smallest signal stack on which a handler binds a function | 4,608 bytes, against 6,144 on Linux |
| PHP 8.2's tracing compiler and PCRE2's, in four forks that share the code, with 10 restores | Linux's answers, and the same memory |
| Python's `ctypes` callbacks in forks and in a thread with a 32 KiB stack, and Go's RSA, AES and SHA, with 10 restores | Right answers, and the same memory |
| LuaJIT | It runs, and repeats |
| A Node server with such a constant, in the lab, through three crashes of the primary | One connection, and every answer right |
| Java on the imitated Linux 6.1 | It sees a Haswell with AVX2 |

## What the Haswell changes

The same build, with and without that change:

| | Shown a Zen | Shown a Haswell |
|---|--:|--:|
| glibc stops using `rep movsb` at | 512 KiB | 12 MiB |
| Copying 2 GiB in pieces of 1 MiB, in ms | 99, 96, 96 | 93, 96, 83 |
| The same, to an address that is 8 bytes off | 74, 100, 89 | 91, 151, 57 |
| In pieces of 4 MiB, 8 bytes off | 95, 72, 74 | 100, 73, 95 |
| Calls and traps to start `/bin/true` from a shell | 90 | 109 |

OpenSSL's capabilities differ only in the bit for the vendor. A Zen 3 or 4, whose `rep movsb` is said to be slow when it is misaligned, was not at hand.

## Why Java's time varies

Java compiles in other threads, which get their turns at moments that differ between runs. Until then a thread that makes no calls stays in slower code. A program of maps, streams and patterns, three runs each:

| | Replay, in s | Lines from `-XX:+PrintCompilation` | Of them, fully optimised |
|---|---|---|---|
| As it is | 1.7, 2.0, 2.5 | 323, 334, 303 | 69, 69, 51 |
| `-Xbatch`, which waits for the compiler | 1.0, 0.8, 1.1 | 394 each | 71 each |
| `-Xint`, which never compiles | 14.7, 13.0, 13.4 | | |

The slowest run had compiled least, and waiting halves the time. That fits the runs of 10 to 12 s that were seen with another program, but none of 15 runs here was as far out, so it is not proof.
