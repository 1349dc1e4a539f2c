# The log that was kept for a stopped replica was trimmed as it returned

Status: fixed

**Found by** a model tester, who set out to break [the handling of disputes](rebuild-copied-wrong-memory.md).

**How it showed.** A wrong byte on a backup, a stopped third and an `export` left the group down after the third returned.

**Cause.** Peers keep their log from where an absent replica had committed. After a restart, that one reports only its checkpoint as committed. That lay before their logs' start, so they gave it up and trimmed. It then had to copy the primary's memory, and lost its own vote.

**Fix.** The log is kept for a peer whose own log reaches its start.

**Test.** `WhatWasKeptForAPeerOutlastsItsRestart` in `tests/log/node_test.cc`. In a lab with a `log_size` of 64 MiB, the stall is gone if the third missed 9 MiB, and stays if it missed 36.

**Cost, and what is left.** Such a replica replays where it used to copy. One that has missed more than half of `log_size` still copies, and [the tie then stays](rebuild-copied-wrong-memory.md).
