# An uncommitted tail seemed to lead to a rebuilt log

Status: fixed

**Found by** a model's review of the code. It was not seen.

**How it would show.** A replica was being rebuilt, and had only the log's later part. Another disk reached that far, but with entries of an earlier epoch that were never committed.
`trust` would have counted on joining the two, and not had the first fall back on what it had before.

**Cause.** `is_stranded` compared only indexes.

**Fix.** The other log must also end in the epoch of the rebuilt log's base, or a later one. Replicas of earlier releases do not report that epoch, and are judged as before.

**Test.** `Trust.AnUncommittedTailDoesNotLeadToARebuiltLog` in `tests/log`.
