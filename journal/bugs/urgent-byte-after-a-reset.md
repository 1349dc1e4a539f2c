# An urgent byte could be read after a reset

Status: fixed

**Found by** an independent model tester.

**How it showed.** A client sent an urgent byte and reset. `recv(MSG_OOB)` gave the byte, and on Linux ENOTCONN.

**Cause.** The call never asked how the connection had ended.

**Fix.** It fails once the connection has ended without the client's FIN, unless Linux would first say EINVAL.

**One difference stays.** The comparison also tried input that arrives after `shutdown(SHUT_RDWR)`. Both reset the
connection, but Linux discards that input and we let the server read it. The stack acknowledges input once it is committed,
before the server's side has judged it, and what is acknowledged must reach the server.

**Test.** `tests/cluster/test_urgent_endings.py` compares 84 connections with Linux: seven endings, two places of the mark,
a byte that is waiting, taken or in line, and two orders of reads. It fails without the fix.

**Cost.** None beyond the runtime version, which this release raises anyway.
