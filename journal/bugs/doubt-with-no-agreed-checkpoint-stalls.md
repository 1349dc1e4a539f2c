# A doubt over wrong memory stalls the group if no agreed checkpoint is left

Status: open

**Found by** the simulator, where it ends 4% of the `memory` seeds. A model tester then showed it on the real programs, with all three replicas running.

**How it shows.** Four bytes changed in the memory of backup c, and the primary a found the difference. Within five seconds the operator switched over to b and replaced a's disk. The group stalled at the first reply that used those bytes.
No answer was wrong, and `status` gave the reason and named `restart --force`. That came in 2 runs of 31 with a small server, and 3 of 4 with a heap of 150 MiB, on overloaded cores.

**Cause.** The disk was replaced before a sweep of all three could outvote c, and a larger heap takes longer to sweep. The rebuilt a is a copy of b, and so no third voice.
Both b and c had cut their own checkpoints since the bytes changed, so each replay gave the same two memories again. [Nothing then shows which is right](../doubts.md). The same holds if the third replica is only away, until it returns.

`roll` waits while `status` shows a doubt, but nothing can stop an operator from emptying a state folder.

**Test.** `simulation_lasting_doubt`, an expected failure.
