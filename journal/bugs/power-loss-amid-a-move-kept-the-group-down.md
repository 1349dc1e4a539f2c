# A power loss amid a move kept the group down, with every disk back

Status: fixed

**Found by** two model testers: one rebooted a machine with a replica and a gateway, and one cut the power of a whole fleet.

**How it showed.** Nobody was served, and `status` advised `trust`. Only `move --dead` helped, though nothing was dead.

**Cause.** Only a primary could settle a move. None could be elected without a third witness, and an unsettled seat admits nobody.

**Fix.** The two replicas that stay [can now end a move without a primary](../withdrawing-a-move.md). If one of them is away, `status` names `--dead`.

**Tests.** The theme `moves` of the simulator, and `RESUME` in `models/seats.pml`.

**Cost.** A move takes one more write on two disks.
