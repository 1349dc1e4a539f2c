# Under keepalived, the last machine refused no IPv6 client

Status: fixed

**Found by** two model testers, independently.

**How it showed.** With two of three machines down, IPv4 clients were refused. IPv6 clients got silence, and then "No route to host".

**Cause.** The last machine holds the next hop on `lo`, so as not to announce it. Linux answers ARP for such an address, but no neighbour solicitation.

**Fix.** While the example's `understudy_last` is master, `lo`'s IPv6 addresses have proxy entries. A proxy's answer never overrides that of a rightful holder.

**Not chosen.** Having the gateway do it. It does not know the next hop, and its service can neither set `proxy_ndp` nor open a raw socket.

**Test.** `test_operations_recipes.py::test_the_last_machine_refuses[ipv6]`.

**Cost.** Four more lines in `keepalived.conf`, which an operator must copy. Linux delays a proxy's answer by up to 0.8 s.
