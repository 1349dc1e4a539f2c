# A late script of keepalived demotes the next hop's holder

Status: open

**Found by** a model tester, who checked the example `keepalived.conf` against keepalived's source.

**How it shows.** A machine that was alone gets company, and then wins the next hop. If the script that ends its time alone runs about 0.2 s late, the machine gives the next hop up again, and clients wait for one more election.

**Cause.** That script deletes [the next hop's /31](last-machine-refused-nobody-under-arp-ignore.md). Debian 12's keepalived, 2.2.7, ignores the prefix's length in `address_is_ours`, so it believes that its own /32 has gone. Version 2.3.3 compares the length.

**To try.** Nothing was built. The script could leave the /31 while the machine holds the /32, but something must then delete it as soon as the machine loses that.

**How to avoid it.** Use Debian 13's keepalived.

**Test.** `test_a_late_script_leaves_the_next_hop_with_its_holder` in `tests/cluster/test_known_issues_hosts.py`, an expected failure. It runs the script's two commands on the holder itself.
