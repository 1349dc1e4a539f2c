# A thread that waited for its child's SIGCHLD never got it
Status: fixed

**Found by** a model tester.

**How it showed.** A thread blocked SIGCHLD, forked, and called `sigtimedwait`, which timed out.

**Cause.** An ignored signal was dropped by the first thread's mask. Linux goes by the thread that the signal concerns.

**Fix.** A process knows which thread forked it. That thread's mask counts, as does that of a thread which `kill` names. No other thread is woken just to drop the signal.
The parent's death signal now comes when that thread ends, as on Linux.

**Test.** `Signal.ThatIsIgnoredIsKeptForTheThreadThatItConcerns` and `Signal.OfAParentsDeathComesWhenTheThreadThatForkedEnds` in `tests/syscalls`.

**Cost.** A thread's end visits its process's children.
