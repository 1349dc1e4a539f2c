# A call into the vsyscall page gave each host's own time
Status: fixed

**Found** in the project's own notes.

**How it showed.** A program that asks the time there, as old static ones do, made the replicas diverge. On a host without that page it got SIGSEGV.

**Cause.** Linux answers such a call within a page fault, where Syscall User Dispatch does not apply.

**Fix.** seccomp does apply, and a filter traps it (`loop/vsyscall.cc`). That trap, and the fault of a host without the page, both become the ordinary call.

**Test.** `Clock.IsTheServersInTheVsyscallPage` in `tests/syscalls`. It has run only on a host that has the page.

**Cost.** The runtime's own calls pass a seccomp filter, which Linux runs for only three of them.
