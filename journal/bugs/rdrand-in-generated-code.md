# `rdrand`, or a late `cpuid`, in generated code makes replicas diverge

Status: open

It is fixed for generated code of every kind, except where the search cannot see the instruction or the change.

**Found** in the project's own notes; an independent model tester showed that a crash of the primary then leaves the group down.

**How it shows.** A server writes `rdrand` into executable memory without asking `cpuid`, which would have said that there is none. Both backups diverge. On a host that cannot trap `cpuid`, the
same came of one that ran after 50,000 turns of a generated loop. Clients get no contradicting bytes, and `understudy check` finds it.

**Cause.** No host can trap `rdrand`. Only code from files is [marked](../processor.md). Generated code was stepped only on old hosts, for 10,000 instructions, and only for `cpuid`.

**What was fixed.** Anonymous memory is searched whenever it becomes executable and is not writable, and after a restore. A page that seems to hold one of these instructions is stepped through with no
budget, on every host. Marking it would be far quicker, but a wrong guess would corrupt the data that compilers keep among their code, where a wrong guess now costs only time.

It would cost much time, since stepping is a thousand times slower. So a place counts only if decoding from each of 15 bytes further back arrives at it, and code follows:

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

**What is left, and why.** An instruction right behind data decodes as part of another, and guarding every page with those bytes would step through honest code. A store by another process,
or a `write` to the file, causes no fault in the process that runs the page. That would need its pages searched again at every switch, and was not built.
[The manual](../../docs/processor.md) lists the two budgets.

**Tests.** `Processor.RandomNumbers*` and their neighbours in `tests/syscalls/processor_test.cc` show the fix. `test_rdrand_right_behind_data_in_generated_code_is_the_same_in_every_run` in
`tests/cluster/test_processor_gaps.py` shows the rest, and is expected to fail. The tests that need a server which diverges use that gap too.

**Cost.** One search at each `mprotect` that makes code executable. Two faults and a search whenever writable code is changed and run again. The runtime version changes.
