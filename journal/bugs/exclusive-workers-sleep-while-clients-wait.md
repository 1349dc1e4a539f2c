# With `EPOLLEXCLUSIVE`, clients hung while workers slept

Status: fixed

**Found by** an independent model tester, in plain use.

**How it showed.** Eight pre-forked workers waited on one listener, and each served one session at a time. Of six clients that connected together, one was greeted.

**Cause.** A listener was notified once for each log entry, however many clients the entry brought, and a notice wakes one exclusive waiter. Linux wakes one for each
connection. Threads that share one epoll set had the same trouble.

**Fix.** One notice for each waiting client, until a notice wakes nobody.

**Test.** `test_clients_that_come_together_each_wake_an_exclusive_worker` in `tests/cluster/test_waiting_workers.py`.

**Cost.** One more pass over a listener's interests in an entry that brings several clients. The runtime version changes.
