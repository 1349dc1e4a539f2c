# A job is taken for a server that a script wraps

Status: fixed

**Found by** a model tester, in the fix of [its kin](background-job-was-taken-for-the-server.md).

**How it showed.** Under `sh -c 'server; exit'`, the server exited with 0 while a job of its pre-forked helper listened on another port. It was not started again.

**Cause.** Beneath a script, the rule binds only a process with `has_served`. No child inherits that mark, and a helper from before the `listen` never gets it.

**Fix.** The mark goes to the listener's descendants, present and future.

**Test.** `Successor.IsChosenAlikeIfAScriptWrapsTheServer` in `tests/process/lifetime_test.cc`.

**Cost.** As for a server without a script: one that hands over to a child on other ports alone is started again.
