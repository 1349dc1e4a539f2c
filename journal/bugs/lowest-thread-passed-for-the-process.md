# After process ids wrapped, a user could kill root's server

Status: fixed

**Found by** a model tester, after 4 million threads.

**How it showed.** A server of root's had a thread that took a client's user. That user's `kill -KILL` ended the server, and `/proc` showed it with that thread's user and name.

**Cause.** The thread with the lowest id passed for the main one, in eight places.

**Fix.** `Process::main_thread` and `Process::credentials` go by the process's own id. If the main thread has ended, its credentials still count, as on Linux.
An orphan's age, by which a server in the background is found, no longer goes by its id either.

**Test.** `Lifetime.AProcessIsItsMainThreadsAfterIdsHaveWrapped`.

**Cost.** None.
