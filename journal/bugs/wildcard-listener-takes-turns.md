# A listener on all addresses took clients from one on the virtual address

Status: fixed

**Found by** reading, and then reproduced.

**How it showed.** Two listeners shared a port by `SO_REUSEPORT`, one bound to the virtual address and one to all. Linux gives every client to the first. Here they took turns.

**Cause.** `Network::offer_clients` and `TcpSocket::take_client` treated all published listeners alike, though the server's connections to itself were ranked rightly.

**Fix.** Both use one `InetSocket::rank`. A port's listeners are kept in the order of their ranks, so the question "may this one accept?" costs one comparison however many there are.
When the last listener of the best rank closes, the next rank gets the clients that still wait. Linux would reset those.

**Test.** `test_a_listener_on_the_address_goes_before_one_on_all` in `tests/cluster/test_sockets.py`, which was an expected failure.
