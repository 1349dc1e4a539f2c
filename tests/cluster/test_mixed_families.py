"""A UDP socket whose own address is of one family, and a peer of the other."""

from harness.lab import wait_for
from test_sockets import REPORTER, Reporter

OWN_V4, OWN_V6 = "::ffff:198.18.0.1", "fd00::198.18.0.1"
PEER_V4, PEER_V6 = ("::ffff:10.1.0.2", 700), ("fd00::a01:2", 700)
LARGEST = 65507


def test_no_datagram_mixes_the_families(start_lab):
    lab = start_lab(REPORTER, ipv6=True, set=['outbound = ["10.1.0.2:700", "[fd00::a01:2]:700"]'])
    lab.addresses = ["198.18.0.1"]
    server = Reporter(lab)

    def after(preparation, call):
        server("bool(udp := socket.socket(socket.AF_INET6, socket.SOCK_DGRAM))")
        assert server(f"udp.{preparation}") == "None"
        return server(f"udp.{call}")

    wait_for(lambda: after(f"connect({PEER_V4})", "send(b'x')") == "1", "the list", 120)
    for preparation, peer, error in [
            (f"bind({OWN_V6, 0})", PEER_V4, "ENETUNREACH"),
            (f"bind({OWN_V4, 0})", PEER_V6, "EAFNOSUPPORT"),
            ("setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)", PEER_V4, "ENETUNREACH")]:
        assert after(preparation, f"sendto(b'x', {peer})") == error
        assert after(preparation, f"connect({peer})") == error
    assert after(f"connect({PEER_V4})", f"sendto(b'x', {PEER_V6})") == "EAFNOSUPPORT"
    # As on Linux, an IPv6 address that only `connect` chose gives way.
    assert after(f"connect({PEER_V6})", f"sendto(bytes({LARGEST}), {PEER_V4})") == str(LARGEST)
