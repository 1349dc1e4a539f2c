# A failover reset a connection whose client had finished over a minute before

Status: fixed

**Found by** a model tester.

**How it showed.** A client sent a job, saw its FIN acknowledged, and closed. The server was busy for 70 s. After a switchover its socket had POLLERR and EPIPE.

**Cause.** A new primary acknowledges on every connection. The client's kernel had forgotten this one, and answered with a reset.

**Fix.** After the client's FIN, a reset without ACK counts only if output or a keepalive awaits an answer. To ignore a reset is the same as to lose it: the next output draws another.

**Not chosen.** Telling such clients nothing. One that lingers for its FIN's acknowledgment would wait for its own timer.

**Test.** `Stall.AClientThatHasFinishedAndForgottenResetsOnlyWhatTheServerSends`.

**Cost.** None for clients that abort with RST and ACK, as Linux does. Of another's abort after its FIN, the server learns when it writes.
