# A returning replica's first copy could be cancelled at once

Status: fixed

**Found by** reading the logs of `bench/table samba-faults`.

**How it showed.** A wiped replica logged "cannot copy a checkpoint from c: the call was cancelled" as it started, and then copied from the primary.

**Cause.** A copy is given up when its source's control link is down. But it could begin before that link was up.

**Fix.** It waits for the link.

**Options that lost.** Trying the same source again would still log an error for nothing.

**Test.** `ACopyWaitsForItsSourcesControlLink` in `tests/replica/transfer_policy_test.cc`.

**Cost.** None.
