# A gateway whose links queued for half a second dropped output, and clients waited for many
Status: fixed

**Found by** [the whole fleet's run](../whole-fleet.md). A starved gateway's links took up to 0.9 s, but its clients' small requests took several.

**How it showed.** In a lab, 800 clients sent small requests while all that the gateway sent to the replicas was delayed by 550 ms, for 8 s. They waited for up to 17.6 s.

**Cause.** A gateway has *contact* while two replicas have answered a report of the last 600 ms. It reports every 150 ms, so beyond a round trip of 450 ms contact lapses before each answer.
Each lapse dropped the output that was waiting, and all that came meanwhile. The primary's timers doubled at each loss.

**Fix.** Output waits for a lease until contact has been gone for a second. Epoch and lease are still checked at each write.

| The longest wait, two runs each | Before | After |
|---|---|---|
| A delay of 550 ms | 17.6, 17.7 s | 1.2, 1.2 s |
| 400 and 700 to 800 ms in turn, a second each | 11.2, 9.2 s | 4.1, 5.2 s |

| Option that lost | Why |
|---|---|
| Hold output for 3 s | The second row gave 5.3 and 4.2 s. After a second without service the gateway reports a stall, and is sent nothing anyway |
| A lease of over 600 ms | A failover may have to wait it out, within 1.5 s. So no gateway serves while its round trip is longer |

**Test.** `GatewayCore.OutputOutlastsABriefLossOfContact`.

**Cost.** A client may get a segment a second later, where it would have got none.
