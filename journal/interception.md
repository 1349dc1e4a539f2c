# Catching the server's system calls

**Problem.** Every call of an unchanged program must be served by us, including those of static
programs, of the dynamic loader and of generated code. Redis makes 4.2 calls for each request, half
of them clock readings, and has about 2.5 µs for a request if it is to beat its bare self.

## Options

A trial before the runtime was written timed one `getppid` under each mechanism:

| | ns |
|---|---|
| Linux itself | 180–205 |
| `ptrace`, same processor / another | 12,000–14,000 / 69,000–89,000 |
| seccomp with a listener | 5,000–6,400 / 62,000–75,000 |
| Syscall User Dispatch, or seccomp's trap | 2,200–3,000 |
| A patched call site, with `%fs` swapped | 37–45 |
| The same with `XSAVE` | 210–250 |

`LD_PRELOAD` misses static programs and the C library's own calls. Patching everything ahead of time
needs a disassembly that is right, and libcrypto keeps data among its code. So Dispatch catches every
call, and a site is patched when it first traps, which proves that it is code.

In the finished runtime (`bench/call_cost`, on a machine with two to three times more work than
processors) a trapped call took 1,670 ns, a patched one 91 ns, and Linux's own 243 ns. With the call to
`patch_call_site` taken out, replaying 300,000 Redis requests took 5.1–5.4 s instead of 1.3–1.9 s.

## Patches that survive a jump into them

A jump is five bytes and `syscall` is two, so a neighbour must go too, and other code may jump to
that neighbour. The trial had found no such jump in the C library, but that says nothing of the next
program. My first thought was to scan the code for branches to each site, which is slow and blind to
indirect ones. Instead both shapes are made safe:

- `mov $n, %eax; syscall`: only the `mov` is replaced. A jump to the `syscall` merely traps.
- `syscall; cmp $n, %rax`: the trampoline is placed so that the jump's third byte, where the `cmp`
  began, is `0xcc`. A jump there raises a breakpoint, and we send it on to the moved `cmp`.

The second also solved a problem that I had meant to live with. A signal that interrupts a patched
call would show an address in a trampoline, through which `pthread_cancel` cannot unwind. Now the frame
holds the original address, and returning to it takes the breakpoint.

Trampolines enter the runtime through `%gs`, so the server's memory holds no host address, and
patches are simply part of a checkpoint.

## No vDSO

The plan was to write a replacement. But glibc and Go fall back on the plain call when there is none,
and that is patched like any other. A clock reading costs 94 ns against Linux's 27, or 0.13 µs of each
Redis request. It also counts as a call, so a loop that waits on the clock sees time pass and lets
other threads run, which a quicker reading from a shared page would not have done.

## No XSAVE

A system call keeps the vector registers, and the runtime's own code uses them. `XSAVE` would cost
more than the rest of the call, and its layout differs between vendors. So the server is shown nothing
beyond AVX2, the entry stores sixteen registers with plain moves, and the x87 state moves only at a
switch of threads. A server that uses AVX-512 all the same
[keeps those registers](processor.md#keeping-avx-512s-registers).

That left one leak, found by reading rather than by a test. The dynamic loader runs `XSAVE` on the
server's stack, AVX-512 registers included, and the runtime's own `memcpy` would have left host
addresses in them. The runtime therefore starts itself again with AVX-512 turned off in its C library.
