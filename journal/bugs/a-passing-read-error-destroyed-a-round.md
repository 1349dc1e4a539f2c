# A passing read error destroyed a round of the far copy

Status: fixed

**Found by** a model tester.

**How it showed.** One read of `volume/round.0` failed as the mirror started. It punched holes in that round's blocks, wrote its next round over the file, and exited with 0.

**Cause.** A round that could not be read was taken for absent. The folder's own manifest and an unfinished copy were treated likewise, and the number of an unreadable newest round was used again.

**Fix.** Such a round keeps its place, and nothing is freed meanwhile. The newest round's number and group are also stored in `volume/findings`. An unfinished copy that cannot be read is deleted before its blocks are used.

**Test.** `EachRead.MayFailWithoutCostingARoundAndAllDamageIsNamed` in `tests/volume/rounds_test.cc`.
