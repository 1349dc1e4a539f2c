# `rdrand`, or a late `cpuid`, in generated code makes replicas diverge

Status: open

It is fixed for generated code of every kind, except code that is written so that the same bytes are an operand too, a page that keeps storing into itself, and [an instruction that looks like data beside a busy loop](constant-like-rdrand-stops-the-server.md).

**Found** in the project's own notes; an independent model tester showed that a crash of the primary then leaves the group down.

**How it shows.** A server writes `rdrand` into executable memory without asking `cpuid`, which would have said that there is none. Both backups diverge. On a host that cannot trap `cpuid`, the
same came of one that ran after 50,000 turns of a generated loop. Clients get no contradicting bytes, and `understudy check` finds it.

**Cause.** No host can trap `rdrand`. Only code from files is [marked](../processor.md). Generated code was stepped only on old hosts, for 10,000 instructions, and only for `cpuid`.

**What was fixed.** Anonymous memory is searched whenever it becomes executable and is not writable, and after a restore. A page that seems to hold one of these instructions is stepped through with no
budget, on every host. Marking it would be far quicker, but a wrong guess would corrupt the data that compilers keep among their code, where a wrong guess now costs only time.

It would cost much time, since stepping is a thousand times slower. So at first a place counted only if decoding from each of 15 bytes further back arrived at it, and code followed. That rule remains for `cpuid`:

| Pages of | Searched | Guarded for `rdrand` | With `cpuid` too |
|---|---|---|---|
| What Node compiled for 6,000 generated functions and its own library | 3,688 | 0 | 0 |
| Python's code | 688 | 0 | 0 |
| LLVM's code, which does ask `cpuid` | 12,000 | 0 | 3 |
| Random bytes | 12,000 | 7 | 137 |

The first version missed an instruction that followed zeros, since the last zero and its first two bytes decode as an `add`.

**Code that stays writable,** as Java's and PCRE2's does, changes with no call. On the host each such page is now writable or executable in turn, and is searched at the fault that
follows a store. A shared page is write-protected in all of the process's mappings while it can run. An instruction that stores into its own page is stepped with both rights. A page that does that all the
time keeps them, or a counter beside a loop would cost three traps a turn.

The first version guarded a page with `cpuid` for good, as for other generated code. On a host that cannot trap it, a Java program of 7 s had not ended after 100 s. My guess is that Java's stub that asks shares a page with busy ones.
Such a page is now guarded for a budget of visits, each of any length. Replays in `understudy check`, in seconds, one run each at a load average of 40, which moves them more than the change does:

| | Before | After | Before, without the trap | After |
|---|--:|--:|--:|--:|
| Java compiles and runs a program of maps, streams and patterns | 6.4 | 3.5 | 9.3 | 7.9 |
| Node compiles and runs 3,000 functions | 3.3 | 2.6 | 2.5 | 2.7 |
| `grep -P` on 3 million lines | 0.20 | 0.23 | | |

**Behind data.** That rule missed an instruction right behind data, which decodes as part of another. Now a page is guarded if it holds `0F C7 F0` to `FF` at any offset, or across either end.

I meant to stop there, since an earlier trial had found those bytes in only 9 of 20,689 pages. But a step takes 16 µs on this virtual machine, so a guarded loop of a million instructions held the server for over 10 s.
And the bytes are not random: a jump back by 14,577 has them, as does any call from 3.7 MB further on. One of five runs of Node and Java had such a jump in its compiled code.

| Code | Pages | Places | Not a direct branch to code |
|---|--:|--:|--:|
| What Node compiled for 6,000 functions, in three runs | 9,579 | 0 | 0 |
| What Java compiled while it ran `javac` 150 times, in two runs | 6,902 | 1 | 0 |
| Node's own program, as a sample of a compiler's output | 6,796 | 5 | 1, and 2 that are real |
| Python's and Redis's | 968 | 1 | 0 |
| Java's VM | 3,410 | 1 | 1 |
| LLVM 14's, with its tables | 24,929 | 22 | 7 |

So a place stops counting in two cases. Either an instruction that holds it as an operand has run, or every decoding makes it the distance of a direct call or jump whose target is executable. Data before a real `rdrand` cannot
bring about the first, and the second only if its last bytes are such a branch's opcode and the distance happens to fit. What remains is an operand that has not run, in about one page of 5,000 of those programs, and I took that to cost only time. It [stopped stock servers](constant-like-rdrand-stops-the-server.md), so such places now have a budget.

| Option | Why it lost |
|---|---|
| Guard with no exception | It could stop an honest Java server, to catch code that no compiler writes |
| Guard doubtful pages for a budget | An `rdrand` behind data and a long loop would escape |
| Mark the place | It would change the operand, if it is one |
| Run a patched copy of the page | Not built. Each entry and each call would still trap |
| Hardware breakpoints | Tried in dbc918e1. `check` passed with one and two such places, and failed with three: there are four registers, and a place with a prefix takes two. Debian also refuses `perf_event_open` to ordinary users |

**Other processes, and `write`.** Each file or shared memory now knows which of its pages may be running. A change to that set goes into a list of the last 256, and each process catches up before it goes on: it
write-protects its views of pages that have begun to run, and gives up running those that changed. One that is further behind goes through all of its mappings. Searching all running pages at each switch would have been shorter,
but its cost would grow with the code, for servers whose workers share what they compile. Calling into every process at once would grow with their number.

**What is left, and why.** Code that runs the same bytes both as an operand and as `rdrand` cannot be told from a hot loop with that operand. [The manual](../../src/runtime/code/README.md) lists that, and the budgets.

**Tests.** `Processor.RandomNumbers*` and their neighbours in `tests/syscalls/processor_test.cc` show the fix. Those for data, for the next page, for other processes and for `write` each diverged before it.
`test_rdrand_that_has_run_as_an_operand_too_is_the_same_in_every_run` in `tests/cluster/test_processor_gaps.py` shows the rest, and is expected to fail. The tests that need a server which diverges use that gap too.

**Cost.** One search at each `mprotect` that makes code executable. Two faults and a search whenever writable code is changed and run again. Replays in `understudy check`, in ms, alternately, at a load average of 30.
"After" includes the [marks for `xsave`](xsave-header-depends-on-the-host.md):

| | Before | After |
|---|---|---|
| Node compiles and runs 6,000 functions | 3,938, 3,344, 4,483 | 3,928, 2,960, 4,034 |
| `node -e 0` | 207, 242, 227 | 332, 198, 253 |
| Python sorts through `ctypes` callbacks, and encodes JSON | 704, 1,029, 714 | 1,077, 791, 806 |
| `python3 -c 0` | 55, 65, 64 | 71, 56, 84 |

Java's program takes about 3 s in most runs and 10 to 12 s in some: 2 of 20 before, and 9 of 49 after. I suspected a guard, but a slow run had no such bytes, and a profile showed the time in Java's own code, at full speed.
