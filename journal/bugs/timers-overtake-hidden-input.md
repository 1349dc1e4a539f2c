# Under overload, a read timed out while its input waited for a turn

Status: fixed

**Found by** a model tester.

**How it showed.** With no fault, a server whose threads `poll` for 2 s reset about 175 of 300 clients, though each had sent its request of 20 ms at once. Cheap requests, and the bare server, passed.

**Cause.** `Turns` hides a costly connection's input for a whole rotation, and the deadlines of its readers fired meanwhile.

**Fix.** A read, `poll` or `select` whose time is up waits on if its input is only hidden. An event loop keeps its own deadlines, and no call shows whose they are.
So the runtime also reports since when input has waited, and beyond a second the primary slows monotonic time to a twentieth.

**Options that lost,** on paper. Revealing all that a wait watches when it times out would end fairness at each tick of an event loop. Revealing whatever has waited a second
makes one entry of the whole rotation, which holds up every light client. Holding the time of day too would make dates minutes late, with no fault.

**Left.** An `epoll` loop or an alarm can still time out a hidden request, if its limit is under a second and a twentieth of the rotation, or goes by the time of day and is shorter than the rotation.

**Tests.** `Timers.NoWaitEndsWhileItsInputWaitsForATurn`, `HiddenInput.ItSaysSinceWhenItHasWaited` and `Outages.MonotonicTimeCrawlsOnceInputHasWaitedASecondForItsTurn`.

**Cost.** While a rotation takes over a second, the server's timers are slow. Eight bytes for each connection in line.
