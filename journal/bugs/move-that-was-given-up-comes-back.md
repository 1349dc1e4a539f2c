# A move that was given up comes back with its primary, and stops the group

Status: fixed

**Found by** a model tester, from another's reading. 0.7.0 has it.

**How it shows.** The primary's machine drops off the network just as `move` asks it, and is then off. The other two serve, the command gives up, and `status` shows the old seats.
The operator switches the spare off. When the old primary's machine boots, the healthy replica that was to move is ousted, and its seat goes to the spare. That happened in five runs of five.
If a gateway shares the old primary's machine, the replica there has too few witnesses, and a group that was serving stays down: three runs of those four. Nothing is lost.

**Cause.** The primary stores a move before it tells anyone. `Seats::learn` takes the greater account of a seat from any seated peer, so an unsettled move outranks all that the group has done since without it.

**Fix.** A replica forgets a draft when it restarts or stops leading, and no node takes one from a replica in an earlier epoch. [The design](../withdrawing-a-move.md) says why that is safe. A primary that is already cut off
also fails the trial of its disks, and writes no draft.

**Tests.** `AMoveThatOnlyADeadPrimaryKnewOustsNobodyAtItsReturn` and `ADraftReturnsNeitherFromADiskNorFromAnEarlierEpoch` in `tests/replica/seating_test.cc`, and the theme `moves` of the simulator.

**Cost.** None.
