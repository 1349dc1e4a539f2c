# How do we know that one replica's own work leaves no trace?

**Problem.** Much of the runtime runs on one replica and not on another: prefetching, reading ahead, cuts, restores, stepping, following a spin.
It shares its helpers with the system calls, and only a convention kept it from replicated state. [One call of such a helper](bugs/prefetching-changed-replicated-state.md) kept a group down after a power loss.
Nothing showed until a restore, and then only as a digest that differed.

## Options

| Option | Why not |
|---|---|
| Give such work only `const` views | The state is globals, and a `const` method of `Region` hands out its file. It would be a rewrite |
| Hash the whole state before and after | That is a cut's encoding, milliseconds, at every 128th read. It could run only in tests |
| Put admissions in the digest | It finds this one fault sooner, and names no cause |
| **Mark the work, and check at each way in to the state** | Chosen. The others were rejected on paper |

An `Aside` (`runtime/host/aside.h`) sets one flag. The digest, the clocks, the randomness, notices, questions for the host, the making and destroying of objects, charging, blocking and waking,
the warm set and the admissions each check it. A mistake then ends the runtime at its first run, on that line, in any test that gets there. No restore is needed.

It does not cover a plain store to a member, or to the server's memory. Nor does it cover the other direction, where a call's result depends on something local. Sweeps and the tests' restores remain the check for those.

## The audit

| Work | What it touches | Result |
|---|---|---|
| The scout | `AddressSpace::allows` on any address | The bug |
| Stepping, guarding, following a spin | `allows`, but only on code, whose files are admitted whole | Sound |
| Restoring a private page of a mapped file | `bring_in`. A file that was ever mapped private and writable is admitted whole | Sound |
| Reading ahead, warming up, probes, mending | They read the warm set, and tell the loader | Sound |
| Cuts, and warming a crowd | Stores are written back, and their sum is the same whenever that is | Sound |
| The search for marks, which a restored copy repeats | It is not charged for | Sound |
| A host file with a bad block on this disk | It is paged here alone, and `write` asked | [A second bug](bugs/bad-block-changed-the-digest-of-a-write.md) |
