# Eight crashes within one long request got its process killed

Status: fixed

**Found by** a model tester, in [the fix for requests that end replicas without evidence](request-that-kills-whole-replicas.md). No release had it.

**How it showed.** All replicas were crashed eight times while the server computed one answer. The group killed that process, and so lost its acknowledged input.

**Cause.** Ends that came in each replay, and never in the wait before it, counted against the server. But a power supply that fails under load does just that.

**Fix.** Such ends are blameless, however many there are. A higher count would only have moved the bug. Undoing 068f8d6f would also have removed the waits, in which `restart --force` gets in.

**Tests.** `test_deaths_memory.py::test_crashes_during_a_request_that_fits_kill_nothing[9]`, which is marked `slow`. The simulator's poison without evidence may no longer reset any connection.

**Cost.** A request that truly ends all replicas without evidence [needs an operator](request-without-evidence-needs-an-operator.md).
