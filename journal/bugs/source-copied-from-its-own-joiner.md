# A source was made to copy from its own joiner

Status: fixed

**Found by** a trace of `bench/table peak-tight`.

**How it showed.** A tenth of a second after the joiner was ready, its source gave up its state and copied the joiner's checkpoint. So the group still had only one ready backup.

**Cause.** Writing a checkpoint in a hurry had left the source's log a second behind. By reading, the leader then had it skip that backlog, as it does for any follower that is 32 MiB behind while its card is full.

**Fix.** That rule spares a replica that has been a source in the last 10 s. A backlog that outgrows the leader's memory is [still skipped](hot-rejoin-with-a-small-log-stalls-clients.md).

**Test.** `BackupChoice.ASourceGetsTimeToCatchUpAfterItsPeerHasTheCopy`. The one run at full size since then did not meet the case.

**Cost.** Such a backlog passes the primary's full card.
