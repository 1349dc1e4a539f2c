# The primary rested for a slow backup until a crowd waited for seconds

Status: fixed

**Found by** a model tester, who traced `samba-faults`.

**How it showed.** With 3,125 Samba sessions on a starved host, a takeover took 142 ms. Waits then grew to 5 s over the next 17 s, while the server rested for a quarter of the time for a backup that was far behind.
After other crashes it rested for longer than it worked, for an only backup that was 250 to 500 ms behind. Crashes had been scored at up to 2.7 s, which was probably these and [a cut](joiner-cut-as-it-became-ready.md) together.

**Cause.** Only the rest for a joiner that gains shrank as clients queued. Beside thousands of them, each tenth of overload doubles the longest wait.

**Fix.** Every rest shrinks as they queue, unless they queued as long without it.

**Options that lost.** [The journal](../rejoining-a-crowd.md#rests-that-keep-the-promise) has them.

**Test.** `Chase.NoBackupMakesACrowdWaitBeyondThePromise`.

**Cost.** A backup that is too slow for a busy crowd stays behind, and is not `ready`.
