# `upgrade` killed a wrapper's child before it had saved
Status: fixed

**Found** in the project's own earlier notes, and shown by an independent model tester.

**How it showed.** 0.2.0 ran `flock LOCK redis-server`. The upgrade exited with 0 and warned afterwards; Redis had 0 of 20 keys.

**Cause.** 0.2.0 signals only the first process, and kills the rest when it ends. The command asked first only if the program looked like a
script, and judged that by the new configuration. It also counted processes in its own copy, which could still be replaying.

**Fix.** Under 0.2.0 it asks whenever the server has several processes, once all three copies have run the old log. Nothing that release
shows tells a wrapper from a master that stops its workers, and a signal in its log cannot be taken back, so the child cannot be saved
for the operator. Under 0.3.0 every process gets the signal and none is killed, so there is nothing to ask.

**Test.** `test_a_wrappers_child_is_not_killed_unsaved` in `tests/cluster/test_upgrade_servers.py`.

**Cost.** PostgreSQL and nginx under 0.2.0 now need `--kill`, although they stop their children.
