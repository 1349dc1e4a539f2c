# A replica that fails amid a move leaves a live majority waiting

Status: open

**Found by** the design of [seats](../seats.md).

**How it shows.** One of the two replicas that stay fails in the few milliseconds between a move's draft and its settlement. The other and the old holder are alive, and wait for it, or for `move --dead`.

**Cause.** The survivor cannot know whether the other has settled the move, or withdrawn it. Letting the gateways decide in its place [was worked out, and not built](../withdrawing-a-move.md#what-was-not-built).

**Test.** `simulation_move_beside_a_dead_replica` is the expected failure.
