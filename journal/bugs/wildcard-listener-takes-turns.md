# A listener on all addresses takes clients from one on the virtual address

Status: open

**Found by** reading, and then reproduced.

**How it shows.** Two listeners share a port by `SO_REUSEPORT`, one bound to the virtual address and one to all. Linux gives every client to the first. Here they take turns.

**Cause.** `Network::offer_clients` and `TcpSocket::take_client` treat all published listeners alike. The server's connections to itself are ranked rightly.

**Test.** `test_a_listener_on_the_address_goes_before_one_on_all` in `tests/cluster/test_sockets.py`, an expected failure.
