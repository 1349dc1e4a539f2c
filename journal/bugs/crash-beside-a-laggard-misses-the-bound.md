# A crash beside a backup that is far behind misses 1.5 s

Status: fixed, but for what the disk or the path itself takes

**Found by** the project's own earlier tests.

**Cause.** Nothing commits until the laggard holds the whole log.

**Fix, for a narrow path.** `LaggardWatch` times the backlog for 350 ms. If it would take another 400, the leader resets
their data link, which may hold 48 MiB, and rebases the laggard at the last committed entry that the absent replica is
known to have stored. The laggard's log then joins that replica's, so every entry is still on two disks. It counts at
once, and copies a checkpoint meanwhile. In the simulator such a takeover takes 550 ms at the median.

The simulator found two more causes. Entries that trickled in from a dead leader passed for its beats, and held the
election off for over a second; they now do so for 500 ms at most. And a backlog that the leader had trimmed after sending
it was weighed as nothing.

**Fix, for a slow disk.** Up to 48 MiB were already in the laggard's queue of writes, and a rebase went behind them: 6.5 s at 150 ms a write.
Now a follower whose writes have all taken over 100 ms for half a second asks for a ration, which is what it writes in 200 ms. The leader keeps the rest
of the committed backlog, where it can be skipped. With 300 ms a write and 100 MiB behind:

| Design | The other backup crashes | The primary crashes |
|---|--:|--:|
| The store drops queued entries at a reset | Not built: the follower would give up entries that it has acknowledged | |
| The leader times the follower's answers, and trusts it until then | 3.3 s | 10-16 s |
| It trusts nobody until two answers were prompt (b4815e2). That cost a distant backup a round trip at each takeover, and one hiccup would starve a backup's server | 0.93-1.17 s | 1.57-1.81 s |
| The follower says so itself, which a new leader knows at once. The trial of such a laggard takes a third of the time. Chosen | 0.37-0.94 s | 1.13-1.67 s |

**What is left.**

- After the primary's crash, a reply needs four writes of the surviving slow disk in a row: the one under way, the epoch's first entry, the request and its digest.
  So no design meets 1.5 s from about 350 ms a write, and this one may miss it from 250.
- A disk that turns slow under load has been sent half a second of input before it asks, and must first write that.
- If the primary dies and both backups' servers are far behind, one must first run its backlog.
- With no exemption at all, 8,000 simulator seeds missed 1.5 s under loss seven times, each with 3 to 5% loss on the path to
  a distant backup. The simulator now allows longer only where such a path carries under 256 KiB/s. One later seed
  missed at 0.1% loss, beside a backup that was both distant and behind: the election, the trial and the new connection
  each cost round trips.
- Audits have missed the bound under the hot load, with nodes 100 ms apart, for clients without timestamps after an outage,
  when one client or a cold disk holds up the server, and with 128 groups in one cell. Those have not been repeated.

**Test.** `test_a_crash_beside_a_backup_that_is_far_behind_keeps_the_bound` in `tests/cluster/test_slow_backup.py`, and the
simulator. `test_a_crash_beside_a_backup_whose_disk_is_far_behind_keeps_the_bound` is in `tests/cluster/test_slow_disk.py`, and
`ASlowDisksBacklogStaysWhereItCanBeSkipped` in `tests/log/node_test.cc`. The other misses have no test, since none of them fails every time.

**Cost.** The laggard gives up its copy of the server, so until its rebuild ends the primary has the only live one.

**A miss in the gate.** `test_a_crash_beside_a_backup_whose_disk_is_far_behind_keeps_the_bound` failed once on 515da728, and then passed 40 times of 40. In that run commits already needed the laggard before the crash,
so it had skipped its backlog and was copying a checkpoint when the other backup died. It is not traced, and we do not know whether the disk's turns or the head start make it likelier.
