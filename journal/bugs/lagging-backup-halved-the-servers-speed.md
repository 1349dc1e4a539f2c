# One lagging backup halved the server's speed

Status: fixed

**Found by** an independent model tester.

**How it showed.** A request of 60,000 file calls took twice as long for as long as one backup's server was frozen. The
manual allows a quarter, for 20 s in 90.

**Cause.** `Primary::wanted_at` rested a server with work of its own half the time whenever any backup lagged by 50 ms.
That rule was apart from `Headroom`, and had none of its limits.

**Fix.** It is gone, and `Headroom` alone decides. The request takes 116 ms with healthy backups, 144 ms in the first
20 s beside a frozen one, and 114 ms after.

**Test.** `test_a_frozen_backup_leaves_a_busy_server_no_time_idle` in `tests/cluster/test_slow_backup.py`.

**Cost.** Beside a server that is never idle, the slower backup may be 250 ms behind, where it was 50.
