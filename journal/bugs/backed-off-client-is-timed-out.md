# After an outage, the server timed out clients whose TCP had backed off

Status: fixed

**Found by** a model tester.

**How it showed.** The only gateway, or every machine, was down for 17 s. What a client sent meanwhile was lost, and its next resend came at 26 s. mosquitto, NATS, memcached, PostgreSQL and beanstalkd,
with timeouts of 7 s, ended its session after all was well again.

**Cause.** The server's clocks ran as soon as a gateway carried.

**Fix.** After a stall every connection is probed. While an answer shows input that we lack, the clocks run at a twentieth of their speed. The outage's length bounds that, so a client that dies cannot prolong it.
[The design](../outages-and-the-clocks.md#clients-that-have-backed-off) has the options and a failed try.

**Left.** The longest back-off, of two minutes, still shows as 6 s. [Nothing waits while another gateway carries](some-waits-still-count-against-clients.md).

**Tests.** `Stall.AnIdleClientsAnswerShowsWhetherItMustResend`, `Outages.ClocksCrawlForAsLongAsAClientMayHaveBackedOff` and `test_outages.py::test_a_clients_back_off_after_an_outage_does_not_count_against_it`.

**Cost.** Meanwhile the server's sleeps and periodic work take twenty times as long. Each idle connection gets a probe after a stall.
