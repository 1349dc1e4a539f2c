# Output took a detour through a gateway that had died
Status: fixed

**Found by** a model tester, on separate machines with a gateway on each client's machine.

**How it showed.** One gateway died, and its clients moved to a second. A third was well, but had no path to them. Some clients then paused for up to 1.6 s, and their replies stayed 100 to 700 ms late until the first gateway returned.

**Cause.** For a second, the dead gateway still counted as open, though others already stood in for it. A probe "through" it left by the second, the client answered, and its output was sent round by the dead one from then on.
The two stand-ins took turns, so half of it was lost. The other half kept the detour from ever seeming to fail.

**Fix.** A gateway that has a stand-in is given no probes. A detour through a gateway that is no longer open is left at the connection's next timer.

**Tests.** `ASilentClient.ButNotThroughOneWhoseLeaseHasLapsed` in `tests/replica/gateway_traffic_test.cc`, and `Paths.ADetourThroughAGatewayThatHasGoneIsLeftAtTheFirstTimeout` in `tests/tcp/paths_test.cc`.
