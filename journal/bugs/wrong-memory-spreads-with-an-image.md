# One backup's wrong memory spread with a borrowed image

Status: fixed

**Found by** an independent model tester, after another had suspected it.

**How it showed.** Four bytes of the server's memory are changed on one backup, as a bad chip might. Nothing reads them, so no digest differs. The primary borrows that backup's next image, and then
restores it, as after a power loss. Two replicas now agree on the wrong bytes, a client gets them, and the sound replica is rebuilt.

**Cause.** Under 0.4.0 each checkpoint came from its own replica's memory, so the others outvoted such a backup, unless one had been rebuilt from it. A loan compared only the files' hashes.

**Fix.** Before the primary commits an image, it and the lender [sweep](../sweeps.md) all that an image holds, a little after each of the same entries, and must come to the same hash. If they do not,
the primary warns, counts the image as `refused`, and asks the other backup. If there is none, it cuts by itself. No rebuild copies from a refused backup, which is itself rebuilt once the other agrees with the primary. That page has the options that lost, and the cost.

**What is left.** A sweep is no snapshot. It misses a wrong byte that the server moves, just then, from a page that it has yet to read to one that it has read, and one that went wrong in the
lender's frozen copy alone. Either does harm only if the primary restores that very checkpoint. Rebuilds [are checked too](rebuild-copied-wrong-memory.md). ECC is still the
protection against bad chips.

**Tests.** `tests/cluster/test_wrong_memory.py` was an expected failure, and still fails if the sweeps' verdict is ignored. `tests/process/sweep_test.cc` spoils a byte in each kind of memory, and
shows that sound copies agree through forks, moves, patches and restores. `CheckpointerTest` has the rules.
