# Without its own manifest, the mirror overwrote every round

Status: fixed

**Found by** a model tester.

**How it showed.** `volume/manifest` was lost. After the next round's first GiB, round 1 could no longer be exported.

**Cause.** The sink took the folder for a new one, and saved its progress by a commit. What it had been told to leave alone lasted only until that commit.

**Fix.** The sink keeps the rounds' blocks through every commit. A folder without a usable manifest starts from its latest round's.

**Test.** `Rounds.ASinkKeepsThemThroughEachOfItsCommits` and `NoneIsHarmedByTheLossOfAnyOtherFile` in `tests/volume/rounds_test.cc`.
