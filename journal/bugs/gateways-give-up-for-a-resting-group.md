# Well gateways give up for two seconds when a resting group goes down

Status: fixed

**Found by** a model tester.

**How it shows.** A resting group loses its replicas, and a client dials it at once. That client's gateway fails `/health` for 1.3 to 2 s. With two such groups, both gateways failed together for 1.1 s.

**Cause.** At rest, a gateway counts the time until its next report as service, and tells other gateways so. A client ends that only on its own gateway.

**Fix.** A gateway's question names the groups that do not serve it. Of those, the other tells only confirmed service, and wakes any that rests. So its next answer shows whether the group lives.

| Option that lost | Why |
|---|---|
| Believe only confirmed service, and wake nothing | On paper, a gateway that is really cut off from a resting group gives up a second later, and misses promise 4 |
| Wake every group at any question | One group that stays down would keep all others from resting |

**Tests.** `GatewayStanding.NoneGivesUpForARestingGroupThatHasGoneDown` and the two after it, and `RestingGateway.ConfirmsServiceInOneRoundTripOnceWoken`.

**Cost.** The question has one more field from version 6 on; with a gateway of 0.5.0 the bug stays. One that is cut off from a resting group may need a second question, 50 ms later.
In a lab it gave up after 0.38 to 0.41 s, against 0.36 to 0.39. With the group frozen instead, it gave up in none of five tries, against two before, and three on 0.5.0.
