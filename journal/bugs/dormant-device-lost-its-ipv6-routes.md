# A gateway that stepped aside dropped IPv6 where dead links' routes are ignored

Status: fixed

**Found by** a model tester, who had `roll` take a gateway aside while the router still used it.

**How it showed.** Under `ignore_routes_with_linkdown=1`, IPv6 clients waited up to 1.7 s, and IPv4 clients 0.02 s.

**Cause.** The gateway renewed its routes and then made the device dormant. Linux marks a dormant device's IPv6 routes "linkdown", so the blackhole below them won until the next
renewal, a second later. IPv4 goes by the carrier alone, and so does a new IPv6 route.

**Fix.** The two steps changed places. A packet that arrives between the two calls is still lost. Clearing the setting on the device would close that gap, but the packaged
gateway sees `/proc/sys` read-only, and netlink cannot set it for IPv6.

**Test.** `test_a_gateway_that_gives_up_keeps_routes_that_count`.
