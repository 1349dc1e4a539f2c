# A command that slept waited until a gateway returned

Status: fixed

**Found by** a model tester.

**How it showed.** With a client connected and no gateway running, `exec -- sleep 1` did not end.

**Cause.** Commands shared the server's clock, which stood.

**Fix.** Entries say how long it stood. Each command's processes add that to their monotonic time, as in a time namespace, and their deadlines and timers come that much sooner.
They still read the server's time of day, since they share its files of locks and sessions. So a wait for a date lasts until a gateway returns.

The runtime of 0.5.0 has only one clock, so under it that runs while a command does.

**What failed.** 0.5.0 let the one clock run for commands, and [any command then let an outage end every session](clock-ran-though-no-gateway-carried.md).

**Tests.** `test_outages.py::test_commands_and_a_restart_end_though_clients_wait_for_a_gateway`, and `Outages.CommandsCountOneUnlessTheyWereFrozenToo`.

**Cost.** None outside an outage.
