# A System V segment kept a group down for good

Status: fixed

**Found by** a model tester, in 0.7.0.

**How it showed.** A server filled a segment of 49% of its machines, and was restarted. No program could start, not even `ipcrm`, and a reboot of all machines did not help.

**Cause.** The segment outlives the server, and with the runtime's own memory it was beyond the limit. So every new mapping was refused.

**Fix.** There is a reserve beyond the limit: for a server that has mapped little apart from segments, and for small commands. The grant covers the segments and that reserve through a restart.

**Test.** `Limits.AServerStartsBesideASegmentThatFillsTheLimit` and `Limits.ASmallCommandRunsBesideAServerThatIsRefusedEverything`.

**Cost.** The reserve comes out of a checkpoint's half. A server that needs more than a quarter of the limit to start still needs `understudy exec -- ipcrm` first.
