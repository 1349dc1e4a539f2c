# Time with a frozen primary, or with no gateway, counted against clients
Status: fixed

**Found by** an independent model tester.

**How it showed.** A server wrote 50,000 bytes and closed while the only gateway was stopped for 130 s: the client got none. With a user timeout of 8 s, a freeze of 12 s
reset a client in the middle of a download.

**Cause.** TCP's timers ran on the host's clock, whether or not a packet could pass.

**Fix.** Before the timers run, the primary tells the stack for each gateway how long nothing could pass: the gateway was away or stalled, the primary was frozen, or it read
no input. A connection moves its waits on by that much when it is next touched, so it costs nothing for each connection meanwhile. That covers every way of giving up. A keepalive
probe that the outage may have swallowed is not counted. Starting the waits afresh after each outage was simpler, but a group that is often overloaded would never drop a dead client.

**Tests.** `Outage.*` in `tests/tcp/outage_test.cc`, and `tests/cluster/test_outages.py`.

**Cost.** Eight bytes for each connection. Dead clients of a gateway that stays away are kept until it returns or is removed from the configuration.
