# A replaced replica and an earlier gateway vouched for an emptied one

Status: fixed

**Found by** a model tester, in a fleet, with no command.

**How it showed.** g1 was retired. A room with one replica and g2 was cut off, and g1 returned. The fleet replaced that replica, and took g1 back. Another replica then lost its state folder and came up in that room. Both sides served.

**Cause.** Two rules each leaned on the other. A move needed any gateway to know of it, and g1 would do, though it was not yet admitted. A new gateway needed three disks, and the successor would do. So nobody in the room had heard of either change.

**Fix.** Only a gateway that is admitted can be the one that knows of a move. It is in every set that the old holder may believe. `move --dead` accepts any, on the operator's word.

A floor in the machine's own record of the replica was the other idea. It would not help a listed group, or a machine whose whole disk went back.

**Tests.** The theme `moves` of the simulator, and `NEW_GATEWAY` in `models/seats.pml`.

**Cost.** A fleet that loses a replica together with every admitted gateway [no longer repairs itself](retired-gateway-waits-for-a-lost-zone.md).
