# `doctor` misjudged native nftables rules, and gave commands that did not help

Status: fixed

**Found by** a model's comparison of the code with nft(8).

**How it showed.** A chain that drops all but a `ct state vmap` of established traffic passed, though it shuts out every new client. A dormant table failed. And for a native chain, the printed `iptables` commands changed nothing.

**Cause.** Any `vmap` counted as one that may accept, tables' flags were not read, and what one base chain accepts another may still drop.

**Fix.** A map of `ct state` is followed, dormant tables are left out, and the commands insert their rules in the chain that drops. Debian 12's `nft` prints a table's name in place of its flags in JSON, so those are read from its text.

**Test.** `test_doctor_fails_just_those_firewalls_that_shut_clients_out`, which now also runs the printed commands for each firewall that fails.

**Cost.** None.
