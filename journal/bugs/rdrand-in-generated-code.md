# `rdrand`, or a late `cpuid`, in generated code makes replicas diverge

Status: open

It is fixed for code that is made executable after it was written, and open for code that is writable and executable at once, or mapped from a file or shared.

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

The first version missed an instruction that followed zeros, since the last zero and its first two bytes decode as an `add`. An instruction that crosses the end of a page still escapes, and so may one right behind data.

**What is left, and why.** Code that stays writable, as Java's and PCRE2's does, changes with no call. Each page would have to be writable or executable in turn, with a fault and a search at every
change. Java keeps counters beside its code, and an instruction that stores into its own page needs stepping. It was not built.

**Tests.** `Processor.*ProtectedCode*` in `tests/syscalls/processor_test.cc` show the fix. `test_rdrand_in_code_that_stays_writable_is_the_same_in_every_run` in
`tests/cluster/test_processor_gaps.py` shows the rest, and is expected to fail.

**Cost.** One search of the bytes at each `mprotect` that makes code executable; not measured. The runtime version changes.
