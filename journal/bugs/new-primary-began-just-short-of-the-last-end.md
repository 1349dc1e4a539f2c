# A new primary began a connection just short of the last one's end

Status: fixed

**Found by** an independent model tester, reading [the fix for late packets](late-packet-fitted-the-next-connection.md).

**How it showed.** A client without timestamps reset a download with 320 KB in flight, the primary failed, and the port was used again. A late packet
of the first connection was read on the second in 15 of 20 tries.

**Cause.** A backup learns that a connection has ended when that is committed, and of its output only when its own server has run. So the end that it noted
could be a window too early. Where its clock's number lay behind that end, which is half the time, it began 64 to 128 KiB beyond it, and so inside the
last flight. A start at random fits once in 500 at worst, so the first fix had made this case worse.

**Fix.** Unless the server was seen to close, the end is the last logged acknowledgment and the largest buffer, which no primary can have passed.
A close [proved too little](next-connection-began-inside-undone-output.md).

| Option that lost, on paper | Why |
|---|---|
| Logging the end with the event | It changes the log |
| Noting the end again when the late output comes | The connection's record is gone by then, and a takeover may come first |
| A gap of 4 MiB after every connection | A port that is reused quickly would go round in 1,000 connections, even with clean closes |

**Test.** `Late.ANewLeaderStartsBeyondOutputThatItSawOnlyAfterTheEnd` in `tests/tcp/outage_test.cc`.

**Cost.** A client that resets 1,000 connections in a row from one port, at over four a second, takes the numbers once round.
