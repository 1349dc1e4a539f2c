# The metrics port took a request without bound, and two slow callers silenced it

Status: fixed

**Found by** an independent model tester.

**How it showed.** 100 MB of header lines grew a replica by 450 MiB. Two callers that sent a byte every half
second kept `/health` from answering, which makes keepalived withdraw a gateway, and kept the node from stopping.

**Cause.** cpp-httplib limits each read, not the request, and gives each caller one of two threads.

**Fix.** Boost.Beast, which the project's Boost already holds, on one thread that waits for no caller. A
call gets 16 KiB and 10 s. The 65th caller displaces the oldest, since refusing it would let 64 slow ones
silence the port again. More threads under the old library would only have raised the number that it takes.

**Tests.** `MetricsPort.*` in `tests/service/metrics_server_test.cc`.

**Cost.** A reply may wait 1 ms more for the node's loop. The programs need one library fewer.
