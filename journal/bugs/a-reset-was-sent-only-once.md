# A client that missed one reset waited for good

Status: fixed

**Found by** reading, and listed as a lead by a model tester.

**How it showed.** In scripted conversations. The server aborted a connection, or we gave it up, just as its gateway or the primary failed.
A client that only listens, such as a subscriber, stayed ESTABLISHED.

**Cause.** The reset left once, as on Linux. But here the machine that loses it is ours.

**Fix.** Every replica's table lists the connections that we have lately ended, as it did after a forced restart. The primary repeats each reset, through
other gateways too, and a probe follows it. A client that knows answers the probe with a reset, which is the acknowledgment that TCP lacks.
An abort is now logged as `kAbandoned`, since a backup whose server lags cannot otherwise tell it from the client's own reset. Runtimes treat the two alike.

**A first try** dropped entries after two minutes. A model tester kept a client's only gateway away for longer. Now the primary logs that a client has been told.

**What is left.** The list is in no checkpoint. So the reset is still lost if it fails to arrive until a later checkpoint, from which all three then restart.

**Tests.** `Paths.AResetIsRepeatedEverywhereUntilTheClientShowsThatItKnows`, `Paths.AResetOutlastsItsLeaderAndAnyOutage`, `Paths.NoResetIsRepeatedIntoTheNextConnection`.

**Cost.** For each aborted connection, two more small packets through each of up to five gateways, and their answers. Up to 2 MB on each replica.
