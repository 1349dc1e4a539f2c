# After an outage, the server times out clients whose TCP has backed off

Status: open

**Found by** a model tester. The only gateway, or every machine, was down for 17 s. What a client sent meanwhile was lost, and its next resend came at 26 s. mosquitto, NATS, memcached, PostgreSQL and beanstalkd,
with timeouts of 7 s, ended its session after all was well again.

**Cause.** The server's clock runs as soon as a gateway carries. The answer to the stall's probe shows that the client lives, but does not make it resend.

**To try.** After a stall that lost packets, slow the clock for as long again, or until the open connections have sent. Or undo the back-off by RFC 6069's ICMP, which [lost once](../client-timers.md).

**Test.** `test_known_wrong_answers.py::test_a_clients_back_off_after_an_outage_does_not_count_against_it`, an expected failure.
