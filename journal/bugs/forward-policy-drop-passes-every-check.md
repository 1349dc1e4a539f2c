# A firewall that forwards nothing passes every check

Status: fixed

**Found by** a model tester, who followed the manual with the package under three systemds.

**How it showed.** With a FORWARD policy of drop, as Docker and ufw set, clients timed out. `init`, `status` and `doctor` exited with 0, and `/health` answered 200.
With a policy of accept they were served. 0.5.0 does the same.

**Cause.** Only the forwarding sysctls are checked, and the packets never reach the gateway.

**Fix.** `doctor` follows a client's SYN and its reply through the rules that `nft --json` lists. It knows the virtual address, the device and the interface that leads to the
replicas. Any other condition may go either way, and it fails only if no way ends in acceptance.

| Other option | Why not |
|---|---|
| The gateway adds its own rules | An `accept` in one table does not undo a drop in another, so it would have to edit the operator's chain. A list of allowed clients above a policy of drop looks just like Docker's rules, and would be opened to all by an upgrade |
| Name every chain whose policy is drop | Every well-kept firewall would get a warning that no fix removes |
| Send a probe through the real chains | It would come in on a device of ours and from an address that we made up, so rules that name the clients' network would fail it wrongly |
| Count packets before and after the chain, and give up the clients | It tells nothing before the first client, nor on a standby, and a scanner that is rightly dropped would take an idle gateway out |

It makes two assumptions. `nft` does not show the states in a `conntrack` match of iptables, so a rule with no other condition is taken for the usual one for established
connections. And clients are taken to come from the replicas' side, unless the rule names the virtual address or the device: otherwise Docker's own bridge would count as a way in.

`status` and `/health` still do not see the firewall, so a rule that is added later shows only at the next `doctor`.

**Test.** `test_doctor_fails_just_those_firewalls_that_shut_clients_out` compares the verdict with a real client's fate, for ten sets of rules.
