# A planned stop made dates late, and catching up ended locks early

Status: fixed

**Found by** a model tester, in [the fix for outages](../outages-and-the-clocks.md). No release had it.

**How it showed.** All nodes were stopped for 30 s, with no client connected. Redis then served a key 29 s past its expiry date, also after `restart`. After any outage, a lock of 20 s went to a rival after 18.2.

**Cause.** The time of day stood for any server that listened, and both clocks then ran a tenth fast. Nothing told a lag that leases rested on from one that nobody had seen, so none was ever dropped.

**Fix.** It stands only for clients, and the clocks catch up at 1%. Each entry says how much of the lag clients have seen. The rest is dropped when they are gone or the server restarts, and `restart --set-clock` drops it all.
The tester's key is now gone on time, and the lock lasts 19.8 s through a restart, a crash or a power loss.

**Option that lost.** A plain `restart` that drops everything had given a stored lock to a rival within a second. So did our first `--set-clock`, which stayed armed after a restart that gave up. It now lapses 3 s after the command last asked.

**Tests.** `Outages.NoLeaseIsEverOnePercentShort`, `Outages.TheTimeOfDayIsNotHeldForNobody`, and `test_outages.py::test_the_time_of_day_is_late_only_for_a_client_and_never_for_a_file`.

**Cost.** After an outage that clients waited through, [dates stay late](long-outage-ends-leases.md) ten times as long as at the old rate.
