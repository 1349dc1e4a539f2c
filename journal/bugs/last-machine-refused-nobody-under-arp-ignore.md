# Under `arp_ignore`, the last machine refused no IPv4 client

Status: fixed

**Found by** a model tester, with the packaged `keepalived.conf` and two of three machines crashed.

**How it showed.** With `arp_ignore=1`, new clients got "No route to host" from their router, where promise 5 says that they are refused.

**Cause.** A machine that is alone holds the next hop on `lo`, so that keepalived does not announce it. Under that setting, Linux answers ARP only for addresses of the interface that was asked.

**Fix.** The script that runs when the machine becomes alone also puts the next hop on the interface, which Linux does not announce. It uses the prefix /31, with no route, so that
the address is not the one that the first instance adds and removes as a /32. The script runs some time after the change of state, and could otherwise delete the rightful holder's address.

| Other option | Why not |
|---|---|
| `doctor` names the setting | Hosts with several interfaces need it, so the operator could do nothing |
| The script clears the setting | It is the operator's, and protects other addresses |
| A proxy entry, as for IPv6 | Linux consults those only for addresses that are not local, and VRRP needs the instance to hold one |

**Test.** `test_the_last_machine_refuses_under_arp_ignore`.
