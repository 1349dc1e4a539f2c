# A firewall that forwards nothing passes every check

Status: open

**Found by** a model tester, who followed the manual with the package under three systemds.

**How it showed.** With a FORWARD policy of drop, as Docker and ufw set, clients timed out. `init`, `status` and `doctor` exited with 0, and `/health` answered 200.
With a policy of accept they were served. 0.5.0 does the same.

**Cause.** Only the forwarding sysctls are checked, and the packets never reach the gateway.

**Why it stays.** No fix has been tried, for lack of time. The likely cure is for `doctor` to name forward chains that drop by default.

**Test.** None yet.
