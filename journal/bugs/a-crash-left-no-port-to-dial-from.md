# A crash left the server no port to dial from, and all peers shared one range of ports

Status: fixed

**Found by** a model tester, with a server that dialled Redis 400 times a second.

**How it showed.** From 10 to 60 s after the primary's crash, `connect` gave EADDRNOTAVAIL. A gateway's crash did the same for 40 s. With no fault, the 28,233rd connection failed though the peers were three.

**Causes.** A new primary began each TIME-WAIT again, and so did the excuse for a gateway's absence. Both rules are right for a wait for a client, but this wait holds one of 28,232 ports, of which 24,000 were in use already.
And a port was drawn only if no socket held it, whatever its peer.

**Fixes,** and what each does by itself.

| Change | Where | Effect |
|---|---|---|
| What is left of a dial waits by the clock. A new primary goes on from when it last saw the record change | The replica, so also under an old runtime | A takeover or an absent gateway no longer lowers the rate of dials that the ports allow |
| A port in TIME-WAIT may be drawn again if the peer had timestamps, as with Linux's `tcp_tw_reuse` | The runtime | No limit on the rate to such a peer. It covers a primary that has just been restored, and so knows no ages |
| Connections to different peers share ports, and `IP_BIND_ADDRESS_NO_PORT` leaves the choice to `connect` | The runtime | 28,232 connections to each peer |

**Lost.** Ageing clients' TIME-WAIT too. The acknowledgment of a client's FIN may have died with the primary, and after an outage of a minute nobody would send it again. Clients' connections hold no port of ours, so nothing is gained.
Drawing a port in FIN-WAIT-2, which a bound socket may dial over. The peer may not yet have read all that we sent, and the new SYN would lead to a reset of the old connection.

**Checked.** The tester's three runs made 52,642 and 52,416 dials through the crashes without an error, and held 30,000 connections.

**Tests.** `Outbound.NeitherATakeoverNorAnAbsentGatewayProlongsTimeWait`, `Outbound.APortIsDrawnAgainOnlyOnceThePeerHasClosedToo`, and `Tcp.ConnectionsToDifferentPeersShareTheEphemeralPorts`, which is compared with Linux.
