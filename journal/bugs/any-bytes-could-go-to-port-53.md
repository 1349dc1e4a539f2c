# Any bytes could go to port 53, whatever `outbound` said

Status: fixed

**Found by** a model tester, from reading. One of our own tests sent "abc" that way.

**Cause.** Whatever went to port 53 counted as a lookup, and left from the primary's own address. A name server may trust that address with updates and zone transfers.

**Fix.** Only a standard query for one name goes that way. Anything else needs `outbound`, and so leaves from the virtual address.

**Not chosen.** Allowing only the servers in `resolv.conf`. nginx, HAProxy and jailed programs name their own, and the manual promises them DNS.
Nor would it stop a leak, since any recursive resolver passes a name on.

**Test.** `test_sockets.py::test_name_servers_are_asked_by_whichever_replica_is_primary`.

**Cost.** A server that updates DNS must list its name server.
