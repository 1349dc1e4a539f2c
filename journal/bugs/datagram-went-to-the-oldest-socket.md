# A datagram went to a socket that had never written to its sender

Status: fixed

**Found by** a model tester. Of two UDP sockets on one port, the older got the connected one's answer.

**Cause.** The oldest match was taken, and peers were remembered only by port. A connection within the server chose its listener likewise.

**Fix.** Both go by Linux's order: bound to the address, connected, IPv4, and then the newest. An unconnected socket hears only outsiders that it has itself written to.

**Tests.** `Udp.GoesToTheBestOfTheSocketsThatShareAPort`, `Tcp.AListenerOnTheAddressGoesBeforeOneOnAll` and `Outbound.AnAnswerGoesToTheConnectedOneOfSocketsThatShareAPort`, beside Linux.

**Cost.** Each UDP peer is remembered twice.
