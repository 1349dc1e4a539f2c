# A sound worker was killed, since its computation and its next call were added up

Status: fixed, before any release had it

**Found by** a model tester of [the kill of endless calls](../endless-calls.md). With `computation_limit` at 7 s, a worker computed for 5.5 s and then made one call of 4.5 s. It was killed for being "in one system call for 7 s".

**Cause.** The replica measures silence from the last return of a call.

**Fix.** Inside a call it waits for twice the limit. The computation took less than one, or it would have been killed. Timing the call itself would be exact, but needs a new member of `Vitals`.

**Test.** None in the project: it depends on the speed of the machine.

**Cost.** An endless call holds the group for twice as long.
