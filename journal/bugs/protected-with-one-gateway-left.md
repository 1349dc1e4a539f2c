# `status` says "protected" with one gateway left

Status: open

**Found by** a model tester, who followed the manual with the package under three systemds.

**How it showed.** With two of three gateways stopped, `status` and `doctor` said that the group would survive a crash, and `drain` that the last gateway's machine could be stopped.
Cutting its power stalled the clients. With only one stopped, they waited 0.22 s at most. 0.5.0's `status` and `doctor` do the same.

**Cause.** `consult_gateways` skips unreachable gateways, and `drain` asks none.

**Why it stays.** No fix has been tried, for lack of time. The likely cure is to say `degraded`, and refuse to drain, if gateways are configured on several machines
and those that carry the group are all on one. A cluster with one gateway must keep its exit codes.

**Test.** None yet.
