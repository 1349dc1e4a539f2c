# Eight crashes within one long request got its process killed

Status: fixed in part

**Found by** a model tester, in [the fix for requests that end replicas without evidence](request-that-kills-whole-replicas.md). 0.6.0 has it.

**How it showed.** All replicas were crashed eight times while the server computed one answer. The group killed that process, and so lost its acknowledged input.

**Cause.** Ends that came in each replay, and never in the wait before it, counted against the server. But a power supply that fails under load does just that,
and a long computation is a wide target for any crash.

**Options.**

| Rule | Why not |
|---|---|
| Count higher | It only moves the bug |
| Blame nothing without evidence (58fe3c40) | A request that fills a limit which the replica cannot read then keeps the group down until an operator comes |
| Blame only if the kernel's count of OOM kills rose, and the boot is the same | Programs such as earlyoom kill without the kernel, and a hypervisor ends the whole boot. Both would need an operator |
| **Blame only an end that the request can have caused** | Chosen |

Only the second and the last were built.

**Fix.** A computation that takes nothing cannot end a replica, however long it is. A request has two ways to do that. It can trip a fault in the replica, which happens as its entry begins or ends.
Or it can grow into a limit, which happens at about the same size in every replay. So a replica that has ended three times in a row now watches the server, and an end counts only if

- it comes within 50 ms of an entry's beginning or end; or
- the server has grown by 1 MiB since its last output, and was still growing 2 s ago; and no process of this series has outlived, by 2 s, a size an eighth above one at which another ended.

Any other end begins the count again, as one during the wait always did. The replica reads the size itself, from the one process that has the turn, so this works for every runtime.
We first meant to use the runtime's meter. But on a large machine that looks once a second, and a request can fill a small hidden limit between two looks.

The first version asked for 16 MiB of private memory. A model tester then kept a group crashing for good, where 0.6.0 got past: with a server that was already near its hidden limit, and with a request that filled shared memory.
The simulator had missed both, because we had made its silent poison grow by 100 MiB. The poison now grows by only 2 MiB, and shared memory counts beyond 16 MiB in a process.
Counting all of it got the innocent computation killed again, since each new process maps 2 to 4 MiB of shared code.

**What no rule can tell.** Something that ends two replicas seven times running, never while they wait, and in the last four always just as one request has grown to one size, is a memory limit for all that anyone can see.
The test in 58fe3c40 ends replicas above 80 MiB and stops after nine times. The test of invariant 6 does the same and does not stop. Only the count tells those apart, so the first of them still gets its process killed. A model tester confirmed that, and `test_nine_crashes_just_after_an_allocation_kill_nothing` is its expected failure.
In the other direction, a fault in the replica's own code that strikes only as a long computation ends leaves no time to revise the testament, and would need `restart --force`. No such fault is known.

**Tests.** `Probation.*` in `tests/replica/probation_test.cc`. `test_any_number_of_crashes_during_a_computation_kill_nothing`, which is marked `slow`, crashes all replicas ten times.
`test_a_request_that_ends_whole_replicas_without_evidence_is_got_past` is unchanged, and in eight runs on a busy machine the group decided after seven or eight ends of each replica. The simulator's silent poison now grows, as a request does that fills a hidden limit.

**Cost.** Nothing until a replica has ended three times in a row. Then it reads one file of `/proc` in each turn, and those of all the server's processes up to nine times.
