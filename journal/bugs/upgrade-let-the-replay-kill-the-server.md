# An upgrade let the old release kill the server, unsaved

Status: fixed

**Found by** a review, and then reproduced.

**How it showed.** The power failed during a request that took 200 MiB, and the upgrade had less. 0.4.0 logged a kill, as it
does for a request that takes its replicas down. `upgrade` printed a warning and exited with 0, and the server never saved.

**Cause.** It asked only about a server that ended after its own signal. And it passed a shell's limits on to the old replica.

**Fix.** It lifts the limits that the packaged service lacks. A kill takes two deaths each on two machines, so at the first death
on two it kills its old replica and asks; with more room, the next run saves the server. If a kill is logged all the same, it
says so, and goes on only with `--kill`.

**Options that lost.** Asking afterwards alone: the kill is in the log by then, and going back does not undo it. Keeping the
second life from starting: the old replica holds its runtime's program open.

**Test.** `test_an_upgrade_stops_before_the_old_release_kills_the_server` in `tests/cluster/test_upgrade_unsaved.py`.

**Cost.** Two accidental deaths now take a second run. Stopping in time was a race: the old replica waits 100 ms before its
second life, and `upgrade` looks every 50 ms. That race was [closed later](upgrade-raced-the-second-death.md).
