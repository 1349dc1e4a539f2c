# A busy server reset clients that answered every keepalive
Status: fixed

**Found by** an independent model tester.

**How it showed.** A Lua script kept Redis busy for 12 s while 200 clients uploaded. With `tcp-keepalive 3`, all were reset, though nothing had failed.

**Cause.** The primary stopped reading from the gateways, as it should, but went on probing and counting the answers that it did not read.

**Fix.** Time with intake paused is excused, [like an outage](outages-counted-against-clients.md).

**Test.** `Outage.AKeepaliveProbeThatItSwallowedIsSentAgain` in `tests/tcp/outage_test.cc` covers the stack's side. That a pause of intake is reported to it was checked only with the
tester's script.

**Cost.** None beyond that fix's.
