# A command's write on three disks was lost with a damaged and an empty one

Status: fixed

**Found by** an independent model tester, who set out to break [the fix for
`exec`](write-confirmed-by-exec-was-lost.md).

**How it showed.** With the gateway cut off, `exec` was answered once all three disks had its write. Two came back
bad, and served on the gateway's older stamp before the third returned.

**Cause.** The rule of one peer and every gateway did not ask that either of the two logs be whole, since the gateways
were taken to know everything. Three disks are the one case in which they do not.

**Fix.** Two damaged or empty logs wait for the third replica. Never answering without a gateway would be simpler, but
would stop `exec` during maintenance with the gateways off, which worked before.

**Left.** With no gateway told, one empty and one *old* disk [can still lose such a write](empty-and-old-disk-lose-a-commands-write.md).

**Test.** `test_two_bad_logs_wait_for_the_third_that_has_a_command_s_write` in `tests/cluster/test_witnesses.py`.

**Cost.** If the third is gone for good, that takes `trust`.
