# The server could read a part of another replica's state that was mounted elsewhere too

Status: fixed

**Found by** a model tester, from a lead. 0.7.0 has it.

**How it showed.** On the primary's host, the folder `log` of another replica was bound to a second place. The server read its segments there. If the whole state folder was bound, it got EACCES.

**Cause.** `Walker` in `runtime/driver/host_fetch.cc` followed bind mounts back only for its own replica's folders. It knows others' by the marker at their top, which a part lacks.

**Fix.** On entering a bind mount, it looks for the marker in the folders above the mount's source, under each name that they have in the replica's mount namespace.

**Test.** `HostFetch.APartOfAnyReplicasStateThatIsMountedElsewhereIsHidden`, and `test_a_part_of_another_replicas_state_is_closed_wherever_it_is_mounted` in `tests/cluster/test_tool_rights.py`.

**Cost.** One `statx` for each name on the way to a host file.
