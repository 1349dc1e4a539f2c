# A call that was woken judged its arguments afresh
Status: fixed

**Found by** a model tester, as two leads from reading. The tests below then showed them.

**How it showed.** A waiter on a shared futex got EFAULT if its waker then unmapped the word. A blocked `recv` or `accept` got EAGAIN if another thread had set O_NONBLOCK meanwhile.

**Cause.** A call that blocks is run again from its start.

**Fix.** A futex's waiter keeps its key, and returns at once if it was woken. A call that has waited for a file goes on waiting, with the timeout that it first had.

The first fix covered only sockets, since Linux's pipes do look at the flag again. Another model tester showed that Linux wakes only one of their readers, while here all run again and the losers got EAGAIN.
So did those of an eventfd, a timerfd and a signalfd, and a later SO_RCVTIMEO ended a `recv`.

**Tests.** `Futex.AWaiterIsWokenThoughTheWordIsThenUnmapped` in `tests/syscalls`, and `BlockedCall.*` in `tests/process`.

**Cost.** None.
