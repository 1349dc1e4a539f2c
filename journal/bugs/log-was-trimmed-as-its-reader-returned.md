# The log that was kept for a stopped replica was trimmed as it returned
Status: fixed

**Found by** a model tester, who set out to break [the handling of disputes](rebuild-copied-wrong-memory.md).

**How it showed.** A wrong byte on a backup, a stopped third and an `export` left the group down after the third returned.

**Cause.** Peers keep their log from where an absent replica had committed. After a restart, that one reports only its checkpoint as committed. That lay before their logs' start, so they gave it up and trimmed. It then had to copy the primary's memory, and lost its own vote.

**Fix.** The log is kept for a peer whose own log reaches its start. In an earlier trial with a `log_size` of 64 MiB, that ended the stall if the third had missed 9 MiB, but not if it had missed 36.
So the two no longer depend on the third. The export's checkpoint is swept, and the backup [goes back to the primary's agreed one](../doubts.md).

**Tests.** `WhatWasKeptForAPeerOutlastsItsRestart` in `tests/log/node_test.cc`, and `test_two_replicas_cure_memory_that_goes_wrong_twice` in `tests/cluster/test_wrong_memory.py`.

**Cost.** A replica that returns replays where it used to copy.
