# The tools passed gateways that served nobody, and failed some that served

Status: fixed

**Found by** model testers, and by reading.

| How it showed | Cause | Fix |
|---|---|---|
| `/health` stayed green though a route could not be restored | The failure was only logged | The gateway asks the kernel whether the route is really gone, and then gives up |
| `status` said "serving" while the only gateway refused everyone | It asked only for a link to the primary | The group is down if every gateway that reaches the primary refuses |
| `status` missed a gateway whose file alone was changed | It compared only ports and addresses | It also compares replicas, and counts a gateway that does not know the group |
| `status` and `doctor` exited with 0 while the clients' interface did not forward | Nobody knew which that is | The kernel counts what it would not forward. That counts if the way to the last client does not forward, or none has come yet |
| With `ip_forward` on and every interface off, a gateway with only local clients failed `/health` | It went by the settings alone | It passes until that count rises, or a client comes from elsewhere |
| The fleet's summary counted no gateway as well if forwarding was off | Every note counted | Only one that keeps clients out does |

**Left.** The clients' interface counts only for a minute after a client has tried, and fails no `/health`: the kernel's count includes other networks' strays.

**Tests.** `test_the_tools_pass_no_gateway_that_serves_nobody` for the first, second and fourth rows, `TurnedAway.*` for the fourth and fifth, and `GatewayStanding.OneThatLacksSomeRoutesGivesUpUnlessAllDo`. The other rows have none.

**Cost.** Two route look-ups a second for each busy group. `status` says "degraded" until every gateway has reread a new group.
