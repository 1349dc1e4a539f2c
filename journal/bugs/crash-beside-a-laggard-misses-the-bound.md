# A crash beside a backup that is far behind misses 1.5 s

Status: open

It is fixed for a backup that its path has left behind, and open for one whose disk has.

**Found by** the project's own earlier tests.

**Cause.** Nothing commits until the laggard holds the whole log.

**Fix, for a narrow path.** `LaggardWatch` times the backlog for 350 ms. If it would take another 400, the leader resets
their data link, which may hold 48 MiB, and rebases the laggard at the last committed entry that the absent replica is
known to have stored. The laggard's log then joins that replica's, so every entry is still on two disks. It counts at
once, and copies a checkpoint meanwhile. In the simulator such a takeover takes 550 ms at the median.

The simulator found two more causes. Entries that trickled in from a dead leader passed for its beats, and held the
election off for over a second; they now do so for 500 ms at most. And a backlog that the leader had trimmed after sending
it was weighed as nothing.

**Still open.**

- A slow disk. Up to 48 MiB are already in the laggard's queue of writes, and a rebase goes behind them. With 150 ms
  for each write, the pause was 6.5 s. The store would have to drop queued entries at a reset, and the follower give up
  entries that it has acknowledged from memory. That was not built.
- If the primary dies and both backups' servers are far behind, one must first run its backlog.
- With no exemption at all, 8,000 simulator seeds missed 1.5 s under loss seven times, each with 3 to 5% loss on the path to
  a distant backup. The simulator now allows longer only where such a path carries under 256 KiB/s. One later seed
  missed at 0.1% loss, beside a backup that was both distant and behind: the election, the trial and the new connection
  each cost round trips.
- Audits have missed the bound under the hot load, with nodes 100 ms apart, for clients without timestamps after an outage,
  when one client or a cold disk holds up the server, and with 128 groups in one cell. Those have not been repeated.

**Test.** `test_a_crash_beside_a_backup_that_is_far_behind_keeps_the_bound` in `tests/cluster/test_slow_backup.py`, and the
simulator. `test_a_crash_beside_a_backup_whose_disk_is_far_behind_keeps_the_bound` in `tests/cluster/test_known_issues.py` is
an expected failure. The other misses have no test, since none of them fails every time.

**Cost.** The laggard gives up its copy of the server, so until its rebuild ends the primary has the only live one.
