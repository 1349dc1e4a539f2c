# After a forced restart, a connection could begin inside the last one's output

Status: fixed

**Found by** an independent model tester, reading [the fix before it](new-primary-began-just-short-of-the-last-end.md).

**How it showed.** In a test of the table alone, a client had been sent 600 KB, and the server then closed after 1 or 301 KB. At 137 of 275 moments the next connection
on those ports began short of the 600 KB, so a late packet without timestamps would fit it. It was not seen in a lab.

**Cause.** Once the server had closed, the end of its output was taken for the connection's. But a restart that accepts a loss kills the server in an earlier entry,
and a copy that has diverged may have written less than the one that clients saw.

**Fix.** That end counts only if the connection ended with a close, and no logged acknowledgment lies beyond it. Otherwise it is the last acknowledgment and the largest buffer.

Taking the greater of the output and the acknowledgment, as at first, misses what was in flight. Asking for a logged acknowledgment of the FIN would put the gap
after most clean closes, whose last acknowledgment is never logged.

**Test.** `InitialNumbers.LieBeyondOutputThatTheServerHasUndone` in `tests/tcp/outage_test.cc`.

**Cost.** A connection that is reset or times out after the server has closed now leaves a gap of 4 MiB too.
