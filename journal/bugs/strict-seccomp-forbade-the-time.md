# Strict seccomp killed a worker that read the time

Status: fixed

**Found by** a model tester.

**How it showed.** `time`, `sched_getcpu` and the coarse clocks were fatal in strict mode. On Linux the vDSO answers them.

**Cause.** The runtime has no vDSO, and exempted its calls only from filters.

**Fix.** They are exempt in both modes.

**Test.** `Seccomp.StrictModeAllowsReadWriteAndExit`.

**Cost.** None.
