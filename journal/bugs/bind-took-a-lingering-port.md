# `bind` took the port of a lingering connection, and `connect` then failed

Status: fixed

**Found by** an independent model tester, whose server made 2,000 outbound connections a second.

**How it showed.** A socket that was bound to port 0 before `connect`, as under nginx's `proxy_bind`, now and then got EADDRNOTAVAIL. It began once all 28,232 ports had been
drawn within a minute. A program that picks its own port, as `bindresvport` does, got no EADDRINUSE to make it try the next.

**Cause.** `bind` knew only the ports of open sockets. `connect` alone knew of closed connections that had yet to end, as in TIME-WAIT.

**Fix.** `bind` shuns those ports too, as Linux does. `SO_REUSEADDR` or `SO_REUSEPORT` still gets one that is named.

**Test.** `Outbound.BindShunsThePortOfAConnectionThatLingers`, which differed from Linux in both ways.

**Cost.** One look-up for each `bind`.
