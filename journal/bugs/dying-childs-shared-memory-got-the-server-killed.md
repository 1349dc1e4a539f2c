# A dying child's shared memory got the server killed

Status: fixed

**Found by** a model tester, with the script for [an earlier bug](kill-for-memory-takes-the-wrong-process.md), in 2 runs of 4 on overloaded cores. The code of 0.6.0 is the same.

**How it showed.** A server of 40 MiB ran a helper that filled shared memory, on machines of 768 MiB. The primary reported "the server uses 715 MiB", and killed the server's first process. Every connection ended.

**Cause.** The machines filled before the group's own kill could arrive, so the kernel killed the helper's carrier on the primary. That ends the replica's copy of the server, but only once the
carrier has been torn down, which took about a second. Meanwhile the meter measured again. The helper's `smaps` was empty, and the runtime still held its memory's files. So the total was
fatal, and the largest process was an innocent one. The primary logged that verdict, and one machine's trouble became the group's truth. Private memory has no such gap, since it leaves the total with its process.

| Option | Verdict |
|---|---|
| Name no victim while any carrier has ended | Not built. A server with many short-lived children would seldom have a whole measurement |
| Leave shared memory that nobody maps out of the total | Not built. [A total that is too low](forking-server-was-killed-for-free-memory.md) lowers the limit, and System V segments need no mapping |
| Remember what each process mapped at the last measurement | Not built. The first one beyond the limit may be the one that counts |
| **A process whose carrier has ended answers for the shared memory that no living one maps** | Chosen. If it lives on the other replicas, it is the right victim. If it has exited, the kill does nothing, and the next measurement decides |

**Test.** `ProcessSizes.TheOneThatFilledSharedMemoryIsTheLargestWheneverItsCarrierEnds`. The cause is inferred from the logs and the kernel's record of its kills, since the script meets the gap only by chance.
With the fix, the helper was the only victim in 12 runs of 12 on the same cores. In two of them the group stalled for over 20 s, since all three machines had filled, and it took several replays to find whom to kill.

**Cost.** The meter's thread reads the name of each memory file, and beyond the limit one more file of `/proc` for each process. Neither was measured.
Beside a large segment that nobody maps and a steady stream of short-lived children, every measurement may name a child that has exited. The machines then fill first, and the group [finds its victim by replays](request-that-kills-whole-replicas.md), which costs time.
