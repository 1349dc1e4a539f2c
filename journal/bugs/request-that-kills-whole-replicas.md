# A request that takes down whole replicas keeps the group down
Status: open

**Found** in the project's own earlier notes, and shown by an independent model tester.

**How it shows.** Where running out of memory ends all of a machine's processes together, as under `memory.oom.group`, one request killed the replicas over 150
times in 75 s, and the group never served. Nothing is lost: it goes on once one machine has the memory, or kills only the runtime.

**Cause.** Deaths are counted in the replica's memory, so a replica that dies with its runtime never becomes a witness.

**Tried.** Nothing was built. The plain fix stores the running entry and counts the lives that ended there. But a stored mark cannot tell an OOM kill from a crash or
a power loss, so two replicas that crash twice in a long replay would get an innocent process killed. It needs evidence too, such as the control group's count of OOM kills
or the server's last measured size, kept in a mapped file.

**Test.** `test_a_request_that_takes_down_whole_replicas_is_got_past` in `tests/cluster/test_deaths.py` is expected to fail.
