# The stack took clients with loopback addresses

Status: fixed

**Found by** a review. It was not shown on a real host.

**How it would show.** A gateway's host with `route_localnet=1` forwards packets from 127.0.0.0/8. The server would take
such a client for a local one, as Redis's protected mode does.

**Cause and fix.** The stack dropped sources that were zero, multicast or broadcast. The gateway now drops loopback ones.

The first fix put that in the stack, and broke `understudy check`, whose own callers come from loopback addresses. The cluster tests caught it.

**Test.** `GatewayCore.NoClientHasALoopbackAddress`.

**Cost.** None.
