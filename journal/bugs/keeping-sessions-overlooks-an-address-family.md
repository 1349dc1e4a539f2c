# `restart --keep-sessions` accepted a new server that lacked an address family

Status: fixed

**Found by** a model tester, from another's reading. 0.7.0 has it.

**How it showed.** The old server listens on one port for IPv4 and for IPv6, and the new one only for IPv4. The command exits with 0, the old listeners are withdrawn, and new IPv6 clients are refused. `status` has a note of that.

**Cause.** `begin` and `missing_port` in `runtime/process/succession.cc` compared only the ports' numbers.

**Fix.** They compare the published addresses and ports, since [the fix for two stores](keep-sessions-ran-two-stores.md).

**Test.** `test_a_new_server_that_lacks_an_address_family_does_not_take_over`.
