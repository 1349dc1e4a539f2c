# What processor the server sees

**Problem.** Libraries choose their code by `cpuid`. If replicas have different processors they run
different code, and a checkpoint may move to a machine that lacks an instruction in use. Some
instructions, `rdrand` above all, give another answer every time, and cannot be trapped.

Requiring identical machines would not have helped with `rdrand`, which OpenSSL and libstdc++ use
when it is offered. So the runtime traps `cpuid` and shows the features that all three members have,
less those that are not deterministic and those whose registers it does not save. The choice is logged
with each start of the server, and a member that is absent then is assumed to have the last start's.

Two things were less obvious. Libraries take their fast paths only for a vendor that they know, so
the answer names a real model rather than a neutral one. And `XSAVE` cannot be trapped, so the size
of saved state that `cpuid` reports must leave room for more than it shows.

The cost is that servers lose AVX-512. Only AMD processors were tested.

Both were first done wrongly for Intel: see [the model](bugs/shown-model-lacks-its-instructions.md),
[the size](bugs/xsave-overruns-its-area.md) and [what is saved](bugs/xsave-header-depends-on-the-host.md).

## Hosts that cannot trap `cpuid`

**Problem.** 0.2.0 treated such a host as an oddity, and warned. It is every AMD machine on Debian
12. With the trap refused, a plain C loop that asked for AVX-512 and read `rdtsc` summed to 159,000
instead of 319,600, the same in both runs, so no digest could notice. `std::random_device` diverged.
And `check` failed at random for six stock servers, with different memory. A group may mix hosts, so
whatever is done must leave the same memory on both kinds.

### Finding the instructions

The counts are from the 1,353 programs and libraries in `/usr/bin`, `/usr/sbin` and
`/usr/lib/x86_64-linux-gnu` of a Debian 12 development machine, with 689 MB of code.

| Option | Result |
|---|---|
| Turn features off by environment: `GLIBC_TUNABLES`, `OPENSSL_ia32cap`, `GODEBUG` | Not built. One setting for each library, none for libstdc++, and the core's number still shows |
| Hardware breakpoints | Not built. There are four, and the dynamic loader alone has 38 places |
| Replace every such pair of bytes | 1,760 places, most of them operands or data |
| Disassemble from start to end, as `objdump` does | Takes two words of libcrypto's tables for `cpuid` |
| Follow the code from each function in `.eh_frame` | 693 places. It misses 55, and everything in Go |
| **Also from symbols, and from the targets of direct calls and jumps** | **748 places** |

The last was compared with `objdump` on the files under 12 MB, and Node, NATS and Java's VM. It found
689 places, all of which `objdump` has too. It left out two, which are libcrypto's.

I had meant to read Go's own table of functions, which has had four formats. Call targets made that
needless, and cover assembly language without unwind information too. A call counts only if decoding
from each of 15 bytes before it arrives at it, and all paths from both its ends hold nothing but a
program's instructions. Among 16,000 planted pairs in 16 MiB of random bytes, that accepts none.

The decoder was to be Zydis. Debian ships it only as a shared library, and the runtime is static.
Lengths and branches take 140 lines, and the tests compare them with Zydis's. The two disagreed only
on the first Xeon Phi's instructions.

The mark is `cli` in place of the escape byte. The rest of the instruction stays, so no table of
places is needed, in memory or in a checkpoint, and code that is copied still works. `hlt` was the
first choice, but programs use it to abort. Marking `rdrand`, `rdseed`, `rdpid`, `xgetbv` and `lsl`
came free with it.

### What cannot be found

Generated code has no tables, and V8 keeps data among it. My first plan was to search it when it is
made executable. But Java's VM writes the code that asks `cpuid` into memory that is executable
already. Catching each write would cost faults for as long as a compiler runs.

So such code is not altered. A host that cannot trap withholds execution, and steps through it for a
while. The server cannot see that, so the budget may differ between hosts and is in no checkpoint.
With the trap refused, Java 17 had chosen `UseAVX=3` and named the real model. Now it chooses 2, and
`java -version` makes the same 25,377 calls on both kinds of host.

The same serves for a `cpuid` in a function that has no unwind information and is reached only
through a pointer, which no search can tell from a table. Seven places in five of the 1,353 files are
doubtful in that way. I took Free Pascal's for real, and the message of b3575e5 says so. It is part of
a call's displacement, and none of the five that I looked at is real. A false doubt costs one budget.

Stepping without a budget would be complete. But a hot loop that shared a page with a false doubt
would then run a thousand times slower on one replica, for ever. So a late `cpuid` in such code can
still escape. [Guarding](bugs/rdrand-in-generated-code.md) later closed most of that, and the same for `rdrand`.

### Keeping AVX-512's registers

Hiding a feature does not stop a program that was built for it. So each call now asks `xgetbv` which
registers are in use, and saves the wide ones only then. A thread holds their 1,600 bytes only while
any is not zero. AMD and Intel lay them out differently, so checkpoints have a form of their own, and
signal frames always have Intel's.

### Cost

Three runs each, on an AMD EPYC whose times varied by a third from run to run.

| | Without | With |
|---|---|---|
| Searching libc, libcrypto, NATS, Node and LLVM, from the page cache | | 0.5, 4, 7, 40 and 89 ms |
| A shell that runs `/bin/true` 200 times | 475-1,047 ms | 489-960 ms |
| `node -e 0`, whose code must now all be read from the volume | 200-265 ms | 271-319 ms |
| The same, and stepping | 271-319 ms | 416-491 ms |
| `java -version`, stepping | 353-489 ms | 493-643 ms |

A host file is searched once, so a server that keeps starting programs pays only for copying the
marked pages.

I had taken `xgetbv` for a few cycles. It takes 16 ns on this processor, a fifth of a patched call.
So on AMD a call first ORs the wide registers together, and asks only if a bit is set. With that, all
of this release's additions to a call [come to 9 ns](cost-of-safety.md).
