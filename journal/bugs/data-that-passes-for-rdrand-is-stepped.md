# Data that passes for `rdrand` is stepped through without limit

Status: open

**Found by** a model, by reading. No stock server is known to meet it.

**How it shows.** A page of generated code holds a constant whose bytes read as `rdrand` and then `ret`. A loop in that page runs thousands of times slower, and holds up every client. About one place in 1,300 that has those bytes passes so.
The same goes for `cpuid`, on a host that cannot trap it.

**Cause.** A function that is only `rdrand; ret` has the same bytes, and an indirect call from within the page reaches it with no fault that the runtime could see. So the page is stepped whenever it runs.

**What was considered.** A budget of steps would end the stall, but would let such a function run unseen, and the replicas would diverge. Marking the bytes would corrupt the constant. A hardware breakpoint would be exact, but needs `perf_event_open`, which Debian forbids by default. None was built.

**Test.** `Guarding.LetsALoopRunBesideDataThatPassesForADraw`, an expected failure.
