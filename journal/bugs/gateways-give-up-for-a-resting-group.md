# Well gateways give up for two seconds when a resting group goes down

Status: open

**Found by** a model tester.

**How it shows.** A resting group loses its replicas, and a client dials it at once. That client's gateway fails `/health` for 1.3 to 2 s. With two such groups, both gateways failed together for 1.1 s.

**Cause.** At rest, a gateway counts the time until its next report as service, and tells other gateways so. A client ends that only on its own gateway.

**Not built.** Believing only confirmed service. On paper, a gateway that is really cut off from a resting group would then give up over a second later, and miss promise 4.
The likely cure is that, together with a gateway that ends its rest when it is asked.

**Test.** `GatewayStanding.NoneGivesUpForARestingGroupThatHasGoneDown`, an expected failure.
