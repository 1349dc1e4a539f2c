# A datagram went to a socket that had never written to its sender

Status: fixed

**Found by** a model tester. Of two UDP sockets on one port, the older got the connected one's answer.

**Cause.** The oldest match was taken, and peers were remembered only by port. A connection within the server chose its listener likewise.

**Fix.** Both go by Linux's order: bound to the address, connected, IPv4, and then the newest. Among unconnected sockets, one that has written to the sender goes first.
At first the others heard nothing, and a model tester lost the reply to a socket that had closed.

**Tests.** `Udp.GoesToTheBestOfTheSocketsThatShareAPort`, `Tcp.AListenerOnTheAddressGoesBeforeOneOnAll` and `Outbound.AnAnswerGoesToTheConnectedOneOfSocketsThatShareAPort`, beside Linux.
`test_outbound.py::test_a_reply_reaches_the_port_of_a_socket_that_has_closed`.

**Cost.** Each UDP peer is remembered twice.
