# Under overload, a read timed out while its input waited for a turn

Status: fixed in part

**Found by** a model tester.

**How it showed.** With no fault, a server whose threads `poll` for 2 s reset about 175 of 300 clients, though each had sent its request of 20 ms at once. Cheap requests, and the bare server, passed.

**Cause.** `Turns` hides a costly connection's input for a whole rotation, and the deadlines of its readers fired meanwhile.

**Fix.** A read, `poll` or `select` whose time is up waits on if its input is only hidden. An event loop keeps its own deadlines, and no call shows whose they are.

**Tried and undone.** fafba9bb also slowed monotonic time to a twentieth once input had waited a second, and an `epoll` server then answered all 300. But a model tester showed that everyone's timers crawled, with no fault.
Beside 300 busy clients, a heartbeat of 1 s came after up to 15, where 0.5.0 took 1.6. Making up the 34 s that were lost then shortened every lease.

**Options that lost,** on paper. Revealing all that a wait watches when it times out would end fairness at each tick of an event loop. Revealing whatever has waited a second
makes one entry of the whole rotation, which holds up every light client. Holding the time of day too would make dates minutes late, with no fault.

**Left.** An `epoll` loop or an alarm can still time out a hidden request, if its limit is [shorter than the rotation](some-waits-still-count-against-clients.md).

**Tests.** `Timers.NoWaitEndsWhileItsInputWaitsForATurn`.

**Cost.** Such a wait can last a rotation longer than its timeout.
