# A host's address in a gateway's `metrics` ends all service

Status: fixed

**Found by** a model tester, who followed the manual with the package under three systemds.

**How it showed.** With `metrics = "10.1.0.N:9741"` and a reload, all three keepaliveds dropped the next hop. Clients went on only while their ARP entries lasted.
`status`, `doctor` and `/health` saw nothing wrong. With `"0.0.0.0:9741"` clients were served. 0.5.0 does the same.

**Cause.** The listener leaves loopback, where the example keepalived.conf asks. The warning of `targets` still invites this.

**Fix.** A gateway whose `metrics` names one address also listens on 127.0.0.1, at the same port, so a `keepalived.conf` that is in use needs no change.
Replicas do not, since two of them on one host may use one port at two addresses.

Removing `metrics` or changing its port had the same effect, and no listener cures that. So the example's script now passes when curl finds nobody listening.
Nothing is lost for a dead gateway, whose device vanishes. A gateway that hangs still fails, since its kernel accepts the call and nobody answers.
Having the configuration refuse such an address was the other option, but it would have broken sites that route by ECMP.

**Test.** `test_a_gateway_answers_keepalived_wherever_its_metrics_are` and `test_the_next_hop_outlasts_changes_to_the_configuration`.
