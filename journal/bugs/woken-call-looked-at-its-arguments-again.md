# A call that was woken judged its arguments afresh
Status: fixed

**Found by** a model tester, as two leads from reading. The tests below then showed them.

**How it showed.** A waiter on a shared futex got EFAULT if its waker then unmapped the word. A blocked `recv` or `accept` got EAGAIN if another thread had set O_NONBLOCK meanwhile.

**Cause.** A call that blocks is run again from its start.

**Fix.** A futex's waiter keeps its key, and returns at once if it was woken. A call that has waited for a socket goes on waiting. One on a pipe does not, though on Linux it does.

**Tests.** `Futex.AWaiterIsWokenThoughTheWordIsThenUnmapped` in `tests/syscalls`, and `BlockedCall.OnASocketIgnoresALaterSwitchToNotBlocking` in `tests/process`.

**Cost.** None.
