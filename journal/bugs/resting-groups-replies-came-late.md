# After a resting group's primary crashed, replies that fell due came seconds late

Status: fixed

**Found by** a model tester.

**How it showed.** A beanstalkd worker waited with a timeout of 10 s, and the primary crashed after 9.85. The reply came up to 3.3 s late.

**Cause.** The new primary's monotonic time went on from the last entry, which at rest is up to 3 s old. So time that had been served was run again.

**Fix.** A primary's `Condition` bears its clock's reading, and its successor goes on from that. In four crashes the reply was 0.8 to 1.2 s late, which is what a resting group takes to notice.

**Test.** `Outages.ASuccessorCountsWhatWasServedAfterTheLastEntry`.

**Cost.** One more number in the primary's `Condition`.
