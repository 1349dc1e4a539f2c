# A read after a FIN and a reset gave ECONNRESET

Status: fixed

**Found by** an independent model tester.

**How it showed.** A client sent its request and a FIN, and later reset. If the server had shut its own side, it read
the request and then an error, so a whole upload looked cut short.

**Cause.** The socket inferred from the error EPIPE that a FIN had come first, and EPIPE is given only while the
server's side is open.

**Fix.** The stream says whether its input is whole.

**Test.** The story `reset_after_both_have_shut` in `tests/cluster/test_sockets.py`, judged by Linux. It fails on
0.3.0. Its first draft hung on Linux itself: the client's buffer took all of the output, so there was nothing left to
reset.

**Cost.** The runtime version.
