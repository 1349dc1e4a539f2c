# A lost index block stopped the mending of all others

Status: fixed

**Found by** a model's review of the code.

**How it showed.** A replica that mended its own checkpoint gave up at an index block that no peer had, and so mended nothing.

**Cause.** It mends by making a new checkpoint, which would free what lies below the lost block.

**Fix.** It then keeps its checkpoint, and mends the other blocks in place.

**Test.** `LostBlocks.NorDoesALostIndexBlockStopTheMendingOfOthers` in `tests/volume`.
