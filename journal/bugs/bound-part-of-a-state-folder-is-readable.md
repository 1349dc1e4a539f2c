# The server can read a part of another replica's state that is mounted elsewhere too

Status: open

**Found by** a model tester, from a lead. 0.7.0 has it.

**How it shows.** On the primary's host, the folder `log` of another replica is bound to a second place. The server reads its segments there. If the whole state folder is bound, it gets EACCES.

**Cause.** `Walker` in `runtime/driver/host_fetch.cc` follows bind mounts back only for its own replica's folders. It knows others' by the marker at their top, which a part lacks.

**A fix to try.** On entering a bind mount, look for the marker in the folders above its source.

**Test.** `test_a_part_of_another_replicas_state_is_closed_wherever_it_is_mounted`, an expected failure.
