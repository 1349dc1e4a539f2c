# A thread never got a lock whose holder took it again without a wait

Status: fixed

**Found by** a model tester, by comparing with Linux. 0.7.0 has it.

**How it shows.** A background thread takes a lock, waits 10 ms for work, lets go, computes for a millisecond, and begins again. A request that needs the lock got no answer in 15 s, and `status` said "protected". On Linux it waits about 10 ms.
Mutexes, semaphores, `flock` and OFD locks all do it. With no work at all between the holder's rounds, Linux starves the waiter too, but for at most 1.5 s on four cores and 2 ms on one.

**Cause.** `wake` in `runtime/kernel/run_queue.cc` only puts the waiter in line, and the waker runs on until it blocks or has used its share. By then it has the lock again. One wake-up in eight overtakes other runnable threads, but never the waker.

**Fix.** One wake-up in 32, by the same hash, puts the woken thread ahead of its waker. That covers every kind of lock, and whatever else two threads race for, such as a pipe's bytes. The waiter above gets its turn after 32 of the holder's rounds, on average.

**Test.** `LockWaits.EndThoughTheHolderSoonTakesTheLockAgain`.

**Cost.** Up to one more switch of threads for every 32 wake-ups. It was not timed.
