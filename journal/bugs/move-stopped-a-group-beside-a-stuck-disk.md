# `move` beside a stuck disk stopped a group that was serving

Status: fixed

**Found by** a model tester.

**How it showed.** One backup's disk was stuck, and `move` took the other backup's seat. Nobody was served until the disk woke.

**Cause.** A move asked only that the replica that stays was linked and counted.

**Fix.** While the old holder works, both disks that stay must first store a new entry within a second, since an idle disk can be stuck without showing it. The move also waits if that replica's server is behind, or if it reaches fewer
gateways than the holder, since output and a gateway's lease would need it too.

**Test.** The theme `moves` of the simulator.

**Cost.** One commit before a move. A disk that sticks in the milliseconds after it is a fault amid the move, [which the group waits out](failure-amid-a-move-waits-for-that-replica.md).
