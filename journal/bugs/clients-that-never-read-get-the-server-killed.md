# Clients that never read got the server killed for memory, and it could not start again

Status: fixed

**Found by** an independent model tester.

**How it showed.** On machines of 640 MiB, 100 clients stopped reading their downloads. What counted against the server went from 33 MiB to 680, and it was
killed. The kill freed none of it, so each new server failed to load its libraries.

**Cause.** Unacknowledged output could take 256 MiB on any machine, and so could unread input. A checkpoint then encoded the output once more, and
[kept one and a half times that](checkpoint-of-shared-memory-starves-the-server.md). A dead server's connections hold their output for up to 6 minutes.

**Fix.** Each budget is at most a quarter of the logged memory limit, and the encoder keeps no more than 8 MiB. So what a dead server leaves cannot keep the
next from starting, and no connection need be dropped. Beyond the budget each connection may still hold 32 KiB of output and 128 KiB of input.

**Tests.** `tests/cluster/test_stalled_clients.py`, and `Memory.FullPipesAreNeverHeldTwice` for the encoder.

**Cost.** On machines of less than 2 GiB, buffers shrink sooner, which slows bulk transfers to distant clients; not measured. The runtime version changes.
