# A command that sleeps waits until a gateway returns

Status: open

**Found by** a model tester.

**How it shows.** With a client connected and no gateway running, `exec -- sleep 1` does not end.

**Cause.** Commands share the server's clock, which stands.

**What failed.** 0.5.0 let the clock run for commands, and [any command then let an outage end every session](clock-ran-though-no-gateway-carried.md). Running it slowly would do so in a longer outage.
A clock for commands alone is untried. They share memory and sockets with the server, and would disagree with it about the time.

**Test.** `Outages.ACommandsSleepEndsInOne`, an expected failure.
