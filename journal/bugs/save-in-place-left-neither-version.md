# A save in place left neither version

Status: fixed for a save that writes in order and begins near its limit. Open for the others

**Found by** a model tester.

**How it showed.** On a full volume, an SMB or NFS client opened a file to read and write, and overwrote it. If a snapshot shared a part, a mixture was left. So it is by `scp` over a file with a hole, at a quota. `scp` may then also cut the file.

**Cause.** Only a write-only descriptor was taken for a save, and none gets room for holes.

**Fix.** Any descriptor [may copy shared blocks](../saving-over.md#saves-in-place) up to the ceiling, while its writes go in order from the start.

**Wrong guesses and failed tries.** In a8f10b31, a long first write by a descriptor that had read nothing was admitted like an emptying, with a loan for the file's holes and shared blocks. If that did not fit, it was refused, and so were the descriptor's later writes, which a client has already sent. That cured `scp`. It was undone, since a model tester showed that:

- a sparse file's header was refused far below the quota, after its body had been written
- the refusal outlived the lack of room, and reached other NFS clients, who share a descriptor
- setting a file's end first made holes, and so grew it to the ceiling
- changing the headers of nine clones filled a volume that was three quarters empty

A save's first write is the same call as a plain overwrite, which must work. So holes and growth can still stop it, but [its old version is now copied as it goes](../saves-in-place.md), and rescued.

**What is left.** A save that begins elsewhere than at the first byte, jumps far ahead, or had over 1 GiB of room when it began, behaves as on Linux.

**Test.** `ASaveInPlaceThatHasBegunIsFinished` in `tests/process/saving_test.cc`, and `ASaveInPlaceLeavesItsOldVersion` in `tests/process/rescue_test.cc`. There `HasAVersionThatWasOverwrittenFromItsEnd` is expected to fail.

**Cost.** A database that changes its header and then pages near it may also take the volume past its limit. Near a limit, a small one may have a copy rescued when it is refused room.
