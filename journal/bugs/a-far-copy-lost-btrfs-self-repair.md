# A far copy on btrfs's RAID1 could not be repaired by it

Status: fixed

**Found by** a model that compared the code with btrfs's manual.

**How it showed.** It was not seen. One bad disk of two could have spoilt an earlier round, which exists nowhere else.

**Cause.** Stores are written in place on btrfs, which turns off the checksums by which it picks the sound copy.

**Fix.** Where btrfs stores data twice, a far copy's new store keeps copy-on-write.

**Left.** A store that 0.7.0 made, and an adopted replica's, stay as they are.

**Test.** `OnBtrfsWithTwoCopies.AFarCopyKeepsItsChecksumsAndIsNotCopiedWhenPromoted` in `tests/volume`.

**Cost.** btrfs keeps some of the room that such a store frees. After a promotion, the replica says so until it is rebuilt.
