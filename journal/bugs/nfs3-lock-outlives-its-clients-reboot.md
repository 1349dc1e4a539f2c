# With NFSv3, the lock of a client that has rebooted is not freed

Status: open

**Found by** a model tester, with Linux's own client.

**How it shows.** A client holds a lock, and loses power. Long after it has booted again, others are still refused that lock. The bare server frees it.

**Cause.** Version 3 has no leases, and relies on the client's notice. `sm-notify` speaks only UDP, to port 111 and then to statd. The gateways pass on no datagram that a client begins.

**Why it is left.** Carrying those needs served UDP ports in the gateways, the log and the runtime. That was not tried.
The manual now has a command that gives the notice from inside the group, and so frees one client's locks without a restart.

**Test.** `test_a_clients_own_notice_frees_its_locks` in `tests/cluster/test_nfs3_locks.py`, an expected failure. The other test there runs the manual's command.
