# A gateway that could receive from clients but not send to them hung them

Status: fixed

**Found by** a review.

**How it showed.** With one direction cut between a gateway and the clients, they got no reply and no SYN-ACK, though
another gateway could reach them.

**Cause.** Output follows the client's last packet. A silent client was probed through other gateways, but its answer came
through the same one as before, which confirmed that route.

**Fix.** A client that answers such a probe and still lacks its output has shown that only another way works. The
connection then sends through one of the gateways that were probed, and returns to its own if that fails too. A client
that only uploads has no output to time out, so its second repeat draws the probes. A repeated SYN is answered through
the others as well.

**Dropped unbuilt.** Sending resends through each gateway in turn: where each client has its own gateway, no other has a
path, and every second loss would cost a timeout more.

**Failed tries.** State in every connection broke the bound of 3 KiB for an idle one, so only those in trouble have any.
Repeats were first counted only among unacceptable segments, but the repeat of a last segment is acceptable.

**Tests.** `test_a_gateway_that_cannot_send_to_its_clients_is_got_round` in `tests/cluster/test_gateway_paths.py`, and
`tests/tcp/paths_test.cc`.

**Cost.** Each connection finds its way by itself: an open one after two timeouts, a new one after
its SYN's first resend and two more, which is over 1.5 s.
